#pragma once

#include <map>

#include "model/instrument/coming_tables.hpp"
#include "pipeline/worker/holdings.hpp"

namespace halvard::worker {

/// Folds the tasks that its node gives it, and keeps its shares' run totals.
class Worker : public Role {
 public:
  Worker(Env& env, const Instrument& instrument, const log::Roster& roster, uint32_t index);
  Report report() const override;

 private:
  struct Sum {
    PartialTotals known;
    std::optional<Rebuild> rebuild;
  };

  void connect();
  void reconnect();
  void receive(const Message& message);
  bool fold(Task task);
  bool sum(const SumTask& task);
  bool replay(ReplayTask task);
  void say_working();

  uint32_t index_;
  WorkerContext worker_context_;
  Holdings holdings_;
  Settings settings_;
  ComingTables coming_tables_;
  std::map<uint64_t, Sum> sums_;
  uint64_t events_ = 0;
  uint64_t delta_bytes_ = 0;
  Instant reported_at_;
  uint32_t redials_ = 0;
  Pending retry_;
  Pending working_;
};

}  // namespace halvard::worker
