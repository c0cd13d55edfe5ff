#include "serve/offline/description_orders.hpp"

#include <algorithm>
#include <ranges>

#include "formats/commands.hpp"
#include "formats/released_readings.hpp"
#include "serve/offline/entries.hpp"

namespace halvard::offline {
namespace {

ptrdiff_t planned_descriptions(const Ordered& ordered) {
  return std::ranges::count(ordered.planned, static_cast<uint8_t>(Command::Kind::kSetDescription),
                            &PlannedChange::kind);
}

}  // namespace

DescriptionOrders::DescriptionOrders(History& history, PulseRange pulses) {
  const std::string stream = history.instrument().stream_of(kTimingSource);
  std::optional<Ordered> last;
  const auto take = [&](Record& record, const log::Entry&) {
    if (!record.ordered) return true;
    if (last && record.settings && record.ordered->settings_version != last->settings_version &&
        planned_descriptions(*record.ordered) >= planned_descriptions(*last)) {
      const Offset at = last->settings_at;
      const auto held = head_of<Record>(history.read(stream, at, at + 1).front(), stream);
      Revision before = held.settings.value_or(Settings()).revision;
      if (before.version != record.settings->revision.version)
        orders_.push_back({record.received_ns, std::move(before)});
    }
    last = std::move(record.ordered);
    return !record.windows.empty() && record.windows.back().end >= pulses.end;
  };
  try {
    // Such a change may be in the entry that ends the pulse before, and is told by the one before.
    store::OffsetRange range =
        from_pulse(history, stream, Pulse{std::max<uint64_t>(pulses.begin.value, 1) - 1});
    range.begin =
        Offset{pulses.begin == Pulse{} ? 0 : std::max<uint64_t>(range.begin.value, 1) - 1};
    if (range.begin == Offset{}) last.emplace();
    find_entry<Record>(history, stream, range, take);
  } catch (const Error&) {
    // Damage from before a run must not keep it from being read.
    return;
  }
}

const Revision& DescriptionOrders::as_of(const Revision& of_pulse, int64_t saved_ns) const {
  const Revision* revision = &of_pulse;
  for (const Order& order : orders_ | std::views::reverse) {
    if (order.before.version >= revision->version) continue;
    if (order.saved_ns <= saved_ns) break;
    revision = &order.before;
  }
  return *revision;
}

std::optional<int64_t> time_saved(History& history, SourceIndex source,
                                  const Reading& reading) try {
  const std::string stream = history.instrument().stream_of(source);
  std::optional<int64_t> saved_ns;
  find_entry<Record>(history, stream, from_pulse(history, stream, reading.pulse),
                     [&](Record& record, const log::Entry&) {
                       if (std::ranges::count(record.readings, reading) > 0)
                         saved_ns = readings_given_ns(record);
                       return record.closed > reading.pulse;
                     });
  return saved_ns;
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace halvard::offline
