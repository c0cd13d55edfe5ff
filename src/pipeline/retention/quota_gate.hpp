#pragma once

#include "runtime/polls.hpp"

namespace halvard::retention {

/// A metric of the role that keeps an instrument's rule. It is 0 if there is no quota.
inline constexpr const char* kQuotaMetric = "quota_used_ratio";
/// Another, with the ID of `catch_up_end`.
inline constexpr const char* kCatchUpMetric = "quota_catch_up_pulse";

/// Tells an ingest whether its instrument has used its quota up. Events are held back there, since
/// any later they would take the log's room from other instruments.
class QuotaGate {
 public:
  /// The processes that measure the quota, or none while the instrument has no quota.
  using Keepers = std::function<std::vector<Address>()>;

  /// It goes by the last figure that any of them gave.
  QuotaGate(Env& env, Keepers keepers);

  /// Why events of that pulse are to be held back, as a sentence, or nothing.
  std::string objection(Pulse pulse) const;

 private:
  void take_round();

  Env& env_;
  Keepers keepers_;
  double used_ = 0;
  double catch_up_end_ = 0;
  Polls polls_;
  Pending round_;
};

}  // namespace halvard::retention
