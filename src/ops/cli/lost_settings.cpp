#include "ops/cli/lost_settings.hpp"

#include <ranges>

#include "base/error.hpp"
#include "model/instrument/revision.hpp"
#include "ops/cli/note_order.hpp"
#include "ops/cli/user_name.hpp"
#include "storage/log/tail.hpp"

namespace halvard::cli {
namespace {

constexpr Duration kSettingsPatience = 30s;
constexpr Duration kArchivePoll = 200ms;
/// For nodes that still hold a lost table to count the windows that have it.
constexpr Duration kCountingPatience = 5s;

}  // namespace

LostSettings::LostSettings(shell::RealEnv& env, const cluster::Cluster& cluster,
                           offline::History& history, const FrameState& frame_state,
                           log::Ranges lost)
    : env_(env),
      cluster_(cluster),
      history_(history),
      instrument_(history.instrument()),
      frame_state_(frame_state),
      lost_(std::move(lost)),
      ordered_(lost_.empty() ? Ordered() : newest_orders()),
      statement_lost_(ordered_.settings_version > 0 && log::contains(lost_, ordered_.settings_at)) {
  if (ordered_.settings_version == 0) return;
  tables_ = lost_tables(statement_lost_ ? last_shown() : await_settings(ordered_.settings_at));
}

Ordered LostSettings::newest_orders() const {
  const auto log = log::make_client(env_, cluster_.facility.roster());
  Ordered ordered;
  log::Tail tail(*log, instrument_.stream_of(kTimingSource), [&](const log::Delivery& entry) {
    ordered = decode<Record>(entry.head).value_or(Record()).ordered.value_or(Ordered());
  });
  bool caught_up = false;
  const std::shared_ptr<void> waiting = tail.catch_up([&] { caught_up = true; });
  if (!env_.run_until([&] { return caught_up; }, kSettingsPatience)) {
    throw Error("the log does not give the timing of {}; `halvard status` says what it waits for",
                instrument_.name);
  }
  return ordered;
}

std::optional<Settings> LostSettings::settings_at(Offset entry) const {
  const auto found = history_.find(instrument_.stream_of(kTimingSource), entry);
  return found ? decode<Record>(found->head).value_or(Record()).settings : std::nullopt;
}

Settings LostSettings::await_settings(Offset entry) const {
  for (const Instant start = env_.now(); env_.now() - start < kSettingsPatience;
       history_.refresh()) {
    if (std::optional<Settings> settings = settings_at(entry)) return std::move(*settings);
    env_.run_for(kArchivePoll);
  }
  throw Error("the settings of {} are not being archived; try again", instrument_.name);
}

Parts LostSettings::lost_tables(const Settings& settings) const {
  Parts parts = settings.revision.parts;
  const auto is_lost = [this](Offset entry) { return log::contains(lost_, entry); };
  std::erase_if(parts, [&](const auto& part) {
    const std::optional<PixelTable>& table = part.second.table;
    return !table || !(is_lost(table->at) || std::ranges::any_of(table->more, is_lost));
  });
  return parts;
}

Settings LostSettings::last_shown() const {
  Settings settings = frame_state_.settings;
  if (settings.version == 0) (settings = instrument_.settings).version = 1;
  return settings;
}

void LostSettings::print() const {
  if (statement_lost_) {
    fmt::print("The settings in force are among them. A write-off {}.\n",
               last_shown().version == ordered_.settings_version
                   ? "takes them from the last frame, unchanged"
                   : "goes back to those of the last frame, unless an ingest still has them: "
                     "histograms, masks and descriptions that were ordered since, or are planned, "
                     "must then be ordered again");
  }
  for (const std::string& name : tables_ | std::views::keys) {
    fmt::print(
        "The table of {0} is among them. A write-off clears {0}, until it is loaded again.\n",
        name);
  }
}

CommandReply LostSettings::give(Command command) {
  command.by = user_name();
  return send_and_wait(env_, cluster_.facility.addresses("ingest", instrument_.name),
                       std::move(command));
}

void LostSettings::replace() {
  if (std::exchange(statement_lost_, false)) {
    const CommandReply reply = give({.kind = Command::Kind::kNote,
                                     .name = "the settings",
                                     .if_version = ordered_.settings_at.value,
                                     .noted = "write_off",
                                     .settings = last_shown()});
    if (!reply.error.empty()) throw Error("the settings were not replaced: {}", reply.error);
    ordered_ = newest_orders();
    tables_ = lost_tables(await_settings(ordered_.settings_at));
  }
  if (tables_.empty()) return;
  Parts cleared = std::exchange(tables_, {});
  for (Part& part : cleared | std::views::values) part = {};
  const CommandReply reply = give({.kind = Command::Kind::kSetDescription, .parts = cleared});
  if (!reply.error.empty()) {
    throw Error("{} was not cleared: {}. Remove any histogram that needs it, and try again",
                fmt::join(cleared | std::views::keys, " and "), reply.error);
  }
  cleared_at_ = in_era(reply.era, reply.at);
  env_.run_until([&] { return frame_state_.complete_before() >= cleared_at_; }, kCountingPatience);
  ordered_ = newest_orders();
  await_settings(ordered_.settings_at);
}

void LostSettings::await_windows() {
  for (Pulse reached = frame_state_.published; reached < cleared_at_;
       reached = frame_state_.published) {
    if (!env_.run_until([&] { return frame_state_.published > reached; }, kCountingPatience))
      return;
  }
}

std::vector<Window> LostSettings::unpublished_windows() const {
  std::vector<Window> windows;
  for (Offset at = frame_state_.window_at; at < ordered_.settings_at; at = at + 1) {
    const auto entry = history_.find(instrument_.stream_of(kTimingSource), at);
    if (!entry) continue;
    const Record record = decode<Record>(entry->head).value_or(Record());
    std::ranges::copy_if(record.windows, std::back_inserter(windows),
                         [this](const Window& one) { return one.begin >= frame_state_.published; });
  }
  return windows;
}

std::vector<WriteOff> LostSettings::orders() const {
  if (lost_.empty()) return {};
  const std::vector<Window> unpublished = unpublished_windows();
  std::map<uint64_t, Parts> by_version;
  const auto lacks = [&](SourceIndex source, const Window& window) {
    if (!by_version.contains(window.settings_version)) {
      const std::optional<Settings> settings = settings_at(window.settings_at);
      if (!settings) return false;
      by_version[window.settings_version] = lost_tables(*settings);
    }
    return !lacking_for(instrument_, source, by_version[window.settings_version]).empty();
  };
  std::vector<WriteOff> found;
  for (SourceIndex source = kTimingSource + 1; source < instrument_.sources.size(); ++source) {
    const Pulse begin = frame_state_.counted_before(source);
    PulseRanges harmed;
    for (const Frame* frame = frame_state_.open.outline(begin); frame != nullptr;
         frame = frame_state_.open.outline(frame->window.end)) {
      if (lacks(source, frame->window))
        add_range(harmed, {std::max(begin, frame->window.begin), frame->window.end});
    }
    for (const Window& window : unpublished) {
      if (lacks(source, window)) add_range(harmed, {window.begin, window.end});
    }
    for (const PulseRange& pulses : harmed) found.push_back({source, pulses, user_name()});
  }
  return found;
}

}  // namespace halvard::cli
