#include "pipeline/root/event_problems.hpp"

namespace halvard::root {
namespace {

/// How long a problem stays in the report after its last event.
constexpr Duration kProblemMemory = 30s;
/// So that a quiet bank's stray ids are not taken for a wrong cable.
constexpr uint64_t kLeastUnknown = 100;

}  // namespace

void EventProblems::see(const Frame& frame, Instant now) {
  unknown_ids_.see(frame);
  overdue_ = frame.overdue;
  for (SourceIndex source = 0; source < frame.tallies.size(); ++source) {
    const Tallies& tallies = frame.tallies[source];
    if (tallies.unknown > tallies.counted() + tallies.masked) {
      note(source, Kind::kUnknown, tallies.unknown, now);
    } else if (tallies.counted() > 0) {
      recent_.erase({source, Kind::kUnknown});
    }
  }
  for (const auto& [source, gaps] : frame.gaps) {
    note(source, Kind::kLate, gaps.late, now);
    note(source, Kind::kLeftOut, gaps.left_out, now);
    note(source, Kind::kOmission, gaps.omissions.count, now, gaps.omissions.latest);
  }
}

void EventProblems::note(SourceIndex source, Kind kind, uint64_t count, Instant now,
                         const std::string& latest) {
  if (count == 0) return;
  Recent& recent = recent_[{source, kind}];
  recent = {count + (now - recent.last_at > kProblemMemory ? 0 : recent.count), now, latest};
}

void EventProblems::add_to(Report& report, Instant now) const {
  unknown_ids_.add_to(report, instrument_);
  if (!overdue_.empty()) {
    report.problems.push_back(fmt::format("these sensors have no fresh, valid reading: {:.500}",
                                          fmt::format("{}", fmt::join(overdue_, ", "))));
  }
  for (const auto& [key, recent] : recent_) {
    if (now - recent.last_at > kProblemMemory) continue;
    const auto& [source, kind] = key;
    const std::string& name = instrument_.sources[source].name;
    if (kind == Kind::kLate) {
      report.problems.push_back(
          fmt::format("{} events of {} came too late for their frames; they are saved, and "
                      "count in the late part of their run",
                      recent.count, name));
    } else if (kind == Kind::kLeftOut) {
      report.problems.push_back(
          fmt::format("{} events of {} were left out; they are not saved", recent.count, name));
    } else if (kind == Kind::kOmission) {
      report.problems.push_back(fmt::format("{} has left input out ({} times lately), last: {:?}",
                                            name, recent.count, recent.latest));
    } else if (recent.count >= kLeastUnknown) {
      report.problems.push_back(
          fmt::format("most events of {} have unknown pixel ids ({} lately), and are in no "
                      "histogram; check its "
                      "cables and its ids",
                      name, recent.count));
    }
  }
}

}  // namespace halvard::root
