#pragma once

#include <map>

#include "model/instrument/instrument.hpp"
#include "runtime/env.hpp"

namespace halvard::exports {

/// Says whether an exporter is on duty: it is unless one with a higher number answers and has no
/// trouble. That only saves work, so two may be on duty at once.
class DutyWatch {
 public:
  /// `on_change` may not destroy it.
  DutyWatch(Env& env, const Instrument& instrument, uint32_t index,
            std::function<void(bool on_duty)> on_change);

 private:
  void look();

  Env& env_;
  std::function<void(bool)> on_change_;
  /// Those that go before this one. Null until it is dialled.
  std::map<Address, std::unique_ptr<Link>> links_;
  Instant relieved_at_;
  Instant dialled_at_;
  bool on_duty_ = false;
  Pending looking_;
};

}  // namespace halvard::exports
