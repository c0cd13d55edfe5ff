#pragma once

#include "pipeline/reduction/job_run.hpp"

namespace halvard::reduction {

/// Does the jobs that come over one link, which are all of one order.
class Workshop {
 public:
  /// `on_close` may destroy it. `host` outlives it.
  Workshop(Host& host, const Instrument& instrument, ReductionOrder order,
           std::unique_ptr<Link> link, const std::function<void()>& on_close);

 private:
  bool take(Job job);
  Pending fold(std::shared_ptr<Load> load, std::function<void()> done);

  Host& host_;
  std::shared_ptr<const Instrument> instrument_;
  ReductionOrder order_;
  std::unique_ptr<Link> link_;
  PastSettings settings_;
  JobRun::Means means_;
  /// By thread. Each load that waits for one, or is in its hands, shares it.
  std::vector<std::shared_ptr<ThreadFolder>> folders_;
  std::map<uint64_t, JobRun> jobs_;
};

}  // namespace halvard::reduction
