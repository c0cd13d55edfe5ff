#include "adapters/kafka/start_gate.hpp"

namespace halvard::kafka {

int64_t StartGate::limit_ns(const Runs& runs, int64_t due_ns, const std::string& no_start,
                            std::vector<Incident>& incidents) {
  if (no_start.empty()) {
    closed_at_ns_.reset();
    const auto last = runs.start_after(kStartsInAStep - 1);
    return last ? last->first : kNeverNs;
  }
  const auto next = runs.start_after(0);
  if (!closed_at_ns_ && next && next->first <= due_ns) {
    closed_at_ns_ = next->first - 1;
    incidents.push_back({next->second, "held",
                         "this start and all later pulses wait, since " + no_start, next->first});
  }
  return closed_at_ns_.value_or(kNeverNs);
}

}  // namespace halvard::kafka
