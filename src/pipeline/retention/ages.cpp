#include "pipeline/retention/ages.hpp"

#include <algorithm>

namespace halvard::retention {

void Ages::mark(Pulse counted, std::set<RunId> filed, Frames frames) {
  size_t runs = 0;
  for (Mark& old : marks_) {
    std::erase_if(old.filed, [&](RunId run) { return filed.erase(run) == 0; });
    runs += old.filed.size();
  }
  while (!filed.empty() && runs + filed.size() > kMaxRuns) filed.erase(std::prev(filed.end()));
  if (filed.empty() && counted <= (marks_.empty() ? Pulse{} : marks_.back().counted)) return;
  marks_.push_back({now_ns_, counted, std::move(filed), frames});
  if (marks_.size() <= kMaxMarks) return;
  size_t spared = 1;
  const auto span = [this](size_t one) { return marks_[one + 1].at_ns - marks_[one - 1].at_ns; };
  // An old mark's delay matters less, so each span is weighed against its age.
  const auto cost = [&](size_t one) {
    return static_cast<double>(span(one)) /
           static_cast<double>(1 + now_ns_ - marks_[one - 1].at_ns);
  };
  for (size_t one = 2; one + 1 < marks_.size(); ++one) {
    if (cost(one) < cost(spared)) spared = one;
  }
  marks_[spared + 1].filed.merge(marks_[spared].filed);
  marks_.erase(marks_.begin() + static_cast<ptrdiff_t>(spared));
}

Ages::Mark Ages::older_than(Duration age) const {
  Mark all;
  for (const Mark& one : marks_) {
    if (Duration(now_ns_ - one.at_ns) < age) break;
    all.counted = one.counted;
    all.filed.insert(one.filed.begin(), one.filed.end());
  }
  return all;
}

Offset Ages::frames_older_than(Duration age, Pulse limit) const {
  Offset end;
  for (const Mark& one : marks_) {
    if (Duration(now_ns_ - one.at_ns) < age || one.frames.published > limit) break;
    end = one.frames.end;
  }
  return end;
}

}  // namespace halvard::retention
