#include <algorithm>
#include <deque>
#include <future>

#include "serve/offline/entries.hpp"
#include "serve/offline/run.hpp"

namespace halvard::offline {
namespace {

constexpr double kMaxStretchEntries = 1024;
constexpr size_t kStretchesAhead = 4;

}  // namespace

std::vector<Stretch> stretches_of(const Run& run, SourceIndex source, double events) {
  std::vector<Stretch> stretches;
  const auto [begin, end] = run.entries.at(source);
  const std::vector<Tallies>& tallies = run.summary.exposure.tallies;
  const uint64_t saved = source < tallies.size() ? tallies[source].saved : 0;
  const auto entries = static_cast<uint64_t>(
      std::clamp(events * static_cast<double>(end - begin) / static_cast<double>(saved + 1), 1.0,
                 kMaxStretchEntries));
  for (Offset offset = begin; offset < end; offset = offset + entries) {
    stretches.push_back({source, offset, std::min(offset + entries, end)});
  }
  return stretches;
}

void read_stretch(History& history, const Run& run, const Stretch& stretch, const Visit& visit,
                  const Visit& on_gaps, Detail detail) {
  const auto outside = [&](Pulse pulse) { return pulse < run.begin() || pulse >= run.end(); };
  const std::string stream = history.instrument().stream_of(stretch.source);
  const auto take = [&](Record& record, const log::Entry& entry) {
    const Bytes& body = entry.body;
    const bool late = record.gaps.late > 0;
    if (on_gaps && !record.gaps.empty()) {
      if (outside(record.gaps_at)) record.gaps.left_out = 0;
      for (PulseRange& range : record.gaps.not_live) range = run.recorded_part(range);
      on_gaps(record, {});
    }
    std::erase_if(record.readings, [&](const Reading& reading) { return outside(reading.pulse); });
    const Bytes blocks = late || outside(record.pulse) ? Bytes() : body;
    if (outside(record.pulse)) {
      record.events = 0;
      record.listing.pieces.clear();
    }
    if (visit && (record.events > 0 || !blocks.empty() || !record.readings.empty())) {
      visit(record, blocks);
    }
    return false;
  };
  find_entry_in<Record>(history, stream, run.readable(stream, {stretch.begin, stretch.end}), take,
                        detail);
}

void read_source(History& history, const Run& run, SourceIndex source, const Visit& visit) {
  using Entries = std::vector<std::pair<Record, Bytes>>;
  const auto load = [&](const Stretch& stretch) {
    Entries entries;
    std::vector<pieces::Listing> listings;
    read_stretch(history, run, stretch, [&](const Record& record, const Bytes& blocks) {
      entries.emplace_back(record, blocks);
      listings.push_back(record.listing);
    });
    std::vector<Bytes> listed =
        history.read_pieces(history.instrument().stream_of(source), listings);
    for (size_t index = 0; index < entries.size(); ++index) {
      if (!listed[index].empty()) entries[index].second = std::move(listed[index]);
    }
    return entries;
  };
  const std::vector<Stretch> stretches = stretches_of(run, source);
  std::deque<std::future<Entries>> loading;
  for (auto next = stretches.begin(); next != stretches.end() || !loading.empty();
       loading.pop_front()) {
    while (next != stretches.end() && loading.size() < kStretchesAhead) {
      loading.push_back(std::async(std::launch::async, load, *next++));
    }
    for (const auto& [record, blocks] : loading.front().get()) visit(record, blocks);
  }
}

std::optional<Frame> first_frame(History& history, const Run& run) {
  std::optional<Frame> first;
  if (run.begin() == run.end()) return first;
  const std::string stream = history.instrument().frame_stream();
  find_entry_in<Commit>(
      history, stream, run.readable(stream, from_pulse(history, stream, run.begin())),
      [&](Commit& commit, const log::Entry&) {
        const std::optional<Frame>& frame = commit.frame;
        if (!frame || !frame->is_last() || frame->window.begin != run.begin()) {
          return commit.finished && commit.finished->plan.id == run.summary.plan.id;
        }
        first = frame;
        return true;
      });
  return first;
}

std::optional<Revision> revision_before(History& history, const Run& run, Pulse pulse) {
  const uint64_t first = run.settings.empty() ? run.summary.exposure.first_revision
                                              : run.settings.begin()->second.revision.version;
  if (first == 0) return Revision();
  const std::string stream = history.instrument().stream_of(kTimingSource);
  std::optional<Offset> at;
  const auto take = [&](Record& record, const log::Entry&) {
    const auto window = std::ranges::upper_bound(record.windows, pulse, {}, &Window::end);
    if (window != record.windows.end()) at = window->settings_at;
    return at.has_value();
  };
  try {
    find_entry<Record>(history, stream, from_pulse(history, stream, pulse), take);
    if (!at) return std::nullopt;
    const auto record = head_of<Record>(history.read(stream, *at, *at + 1).front(), stream);
    return record.settings ? std::optional(record.settings->revision) : std::nullopt;
  } catch (const Error&) {
    // Damage from before the run must not keep it from being read.
    return std::nullopt;
  }
}

}  // namespace halvard::offline
