#include "storage/log/continuity.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/planted.hpp"

namespace halvard::log {
namespace {

constexpr Duration kEtcdRetryPause = 25ms;

/// Whether a segment that a disk holds, committed up to `end`, fits beside a present one.
bool fits(const Segment& saved, Offset end, const Segment& present, Offset present_end) {
  if (saved.epoch == present.epoch) {
    return saved.writer == present.writer || saved.writer == 0 || present.writer == 0;
  }
  if (end <= saved.begin) return true;
  return saved.epoch < present.epoch ? end <= present.begin : present_end <= saved.begin;
}

}  // namespace

std::string contradiction(const View& saved, const Chain& present) {
  const Chain& chain = saved.chain;
  if (chain.claimed > present.claimed || chain.open_epoch() > present.open_epoch() ||
      (chain.claimed == present.claimed && chain.owner != present.owner)) {
    return fmt::format("it knows of a writer of {} that this cluster never had", chain.stream);
  }
  for (const Segment& segment : chain.segments) {
    const Offset end = std::min(chain.end_of(segment), saved.committed);
    for (const Segment& other : present.segments) {
      if (fits(segment, end, other, present.end_of(other))) continue;
      return fmt::format("it has other entries of {} than this cluster, from about entry {} on",
                         chain.stream, std::max(segment.begin, other.begin));
    }
  }
  return {};
}

ContinuityCheck::ContinuityCheck(Env& env, std::map<std::string, Bytes> notes,
                                 std::function<void(Continuity)> done)
    : env_(env),
      unchecked_(saved_views(notes)),
      found_{.unproven = !unchecked_.empty(), .notes = std::move(notes)},
      done_(std::move(done)) {
  ask_after({});
}

void ContinuityCheck::ask_after(Duration pause) {
  step_ = env_.after(pause, [this] {
    if (unchecked_.empty() || !found_.contradiction.empty())
      return std::exchange(done_, {})(std::move(found_));
    step_ = env_.meta().get_latest(chain_key(unchecked_.begin()->first),
                                   [this](const std::optional<MetaValue>& value) {
                                     value ? compare(*value) : ask_after(kEtcdRetryPause);
                                   });
  });
}

void ContinuityCheck::compare(const MetaValue& stored) {
  View saved = std::move(unchecked_.extract(unchecked_.begin()).mapped());
  const std::optional<View> present = load_view(stored.value);
  if (!present || present->chain.segments.empty() ||
      present->chain.segments.front().epoch <= saved.chain.open_epoch()) {
    found_.unproven = false;
  }
  if (present && !planted(Bug::kTrustedForeignDisk)) {
    found_.contradiction = contradiction(saved, present->chain);
    saved.merge(*present);
    found_.notes[chain_key(saved.chain.stream)] = store_view(saved);
  }
  ask_after({});
}

}  // namespace halvard::log
