#pragma once

#include "model/instrument/instrument.hpp"
#include "pipeline/catalogue/index.hpp"
#include "storage/log/tail.hpp"

namespace halvard::catalogue {

/// Gives every run's record, newest first, and meanwhile and afterwards each record that changes.
/// It never gives a run's record after a newer one, and leaves out those that are lost.
class Sweep {
 public:
  /// It may not destroy the sweep.
  using OnRecord = std::function<void(RunId, const Record&)>;

  Sweep(Env& env, log::Client& log, const Instrument& instrument, OnRecord on_record);

  /// Whether every run has been given at least once.
  bool has_given_all() const { return next_ == kNoRun; }

 private:
  void go_on();

  Env& env_;
  OnRecord on_record_;
  Index index_;
  log::Tail tail_;
  std::shared_ptr<void> catching_up_;
  std::optional<RunId> next_;
  std::optional<Search> search_;
  Pending resting_;
};

}  // namespace halvard::catalogue
