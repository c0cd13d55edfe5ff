#include "formats/moment.hpp"

#include <algorithm>
#include <cstdlib>

#include "base/find_pulse.hpp"

namespace halvard {
namespace {

bool is_superseded(const ClockMeeting& old, const ClockMeeting& fresh) {
  const int64_t drift_ns = std::abs(time_between(old.asked_ns, fresh.asked_ns)) / kDriftParts;
  const int64_t passed_ns = time_between(old.told_ns, fresh.told_ns);
  // By the old meeting, the ingest told its time between these two.
  const int64_t first_ns = time_after(time_after(old.asked_ns, passed_ns), -drift_ns);
  const int64_t last_ns = time_after(time_after(old.answered_ns, passed_ns), drift_ns);
  const bool is_belied = last_ns < fresh.asked_ns || first_ns > fresh.answered_ns;
  return is_belied ||
         time_between(fresh.asked_ns, fresh.answered_ns) <= time_between(first_ns, last_ns);
}

}  // namespace

bool add_meeting(ClockMeetings& meetings, const ClockMeeting& meeting) {
  const auto old = std::ranges::find_if(meetings, [&](const ClockMeeting& one) {
    return one.source == meeting.source && one.ingest == meeting.ingest;
  });
  if (old != meetings.end()) {
    if (*old == meeting || !is_superseded(*old, meeting)) return false;
    meetings.erase(old);
  }
  if (meetings.size() >= kMaxClockMeetings) meetings.erase(meetings.begin());
  meetings.push_back(meeting);
  return true;
}

}  // namespace halvard
