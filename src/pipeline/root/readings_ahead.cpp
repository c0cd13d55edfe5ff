#include "pipeline/root/readings_ahead.hpp"

#include <algorithm>
#include <ranges>

#include "formats/released_readings.hpp"

namespace halvard::root {

ReadingsAhead::ReadingsAhead(Context& context, SourceIndex source, Pulse from,
                             std::function<void()> on_change)
    : on_change_(std::move(on_change)) {
  const std::string stream = context.instrument.stream_of(source);
  // An order may have cut the last window short since a reading was saved.
  const Pulse saved_from = from - std::min<uint64_t>(context.instrument.window_pulses, id_of(from));
  const auto do_without = [this](const std::string& /*sentence*/) {
    survey_.reset();
    end_ = {};
    on_change_();
  };
  const log::ReadOptions options{.stream = stream, .from = saved_from, .on_gone = do_without};
  reader_ = context.log->read(options, [this](const log::Delivery& entry) {
    next_ = entry.offset + 1;
    if (has_caught_up()) survey_.reset();
    if (const std::optional<Record> record = decode<Record>(entry.head)) follow(*record);
    on_change_();
  });
  survey_ = context.log->survey(stream, [this](Offset end) {
    end_ = end;
    on_change_();
  });
}

std::optional<ReadingsAhead::Newest> ReadingsAhead::newest(const std::string& sensor,
                                                           Pulse counted) const {
  const auto found = newest_.find(newest_.contains(sensor) ? sensor : "");
  if (found == newest_.end() || found->second.listed_before <= counted) return std::nullopt;
  return found->second;
}

bool ReadingsAhead::keeps_to(ValueRange range, const std::string& sensor, PulseRange pulses) const {
  return std::all_of(placed_.lower_bound(pulses.begin), placed_.lower_bound(pulses.end),
                     [&](const auto& one) {
                       const auto& [name, values] = one.second;
                       return name != sensor || range.contains(values);
                     });
}

void ReadingsAhead::follow(const Record& record) {
  if (record.waiting) {
    if (record.waiting->interrupted) newest_ = {{"", {}}};
    const int64_t given_ns = readings_given_ns(record);
    for (const Reading& reading : record.waiting->readings) {
      if (!record.waiting->lacks_pulse(reading)) continue;
      const int64_t age_ns = std::max<int64_t>(reading.age_ns, 0);
      newest_[reading.name] = {values_of(reading), std::max(given_ns, age_ns) - age_ns};
    }
  }
  Pulse end;
  for (const Reading& reading : record.readings) {
    end = std::max(end, reading.pulse + 1);
    placed_.emplace(reading.pulse, std::pair(reading.name, values_of(reading)));
  }
  if (record.has_waiting) return;
  for (Newest& one : newest_ | std::views::values) {
    if (one.listed_before == Pulse::max()) one.listed_before = std::max(end, record.closed);
  }
}

}  // namespace halvard::root
