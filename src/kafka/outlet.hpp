#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "cluster/cluster.hpp"
#include "kafka/assembler.hpp"
#include "shell/real_env.hpp"
#include "source/source.hpp"

namespace halvard::kafka {

/// Thrown out of a wait when the bridge is told to stop. The next bridge finishes what is left.
struct Interrupted {};

/// The bridge's sources, and its way of giving commands.
class Outlet {
 public:
  Outlet(const cluster::Cluster& cluster, const Instrument& instrument, const Config& config,
         const std::atomic<bool>& stop);

  const Bytes& saved_cursor() const { return sources_.at(kTimingSource)->standing().cursor; }
  /// The first pulse that no source has closed or told about.
  Pulse first_free() const;

  /// Waits until all that was sent is saved, and then until the cursor is.
  void save(const Cursor& cursor);
  /// Saves the cursor of a step, and sends what the step yields. Returns the refused orders.
  std::vector<Incident> deliver(const Cursor& cursor, const Yield& yield);
  void sign_off();

  uint64_t saved_events() const;

 private:
  void send(Source& source, Batch batch);
  void flush(Source& source);
  void flush_all();
  /// Called each time that a wait has gone on for a while.
  void keep_waiting(const std::string& trouble);
  CommandReply give(const Command& command);

  const Instrument& instrument_;
  const std::atomic<bool>& stop_;
  std::map<SourceIndex, std::unique_ptr<Source>> sources_;
  shell::RealEnv env_;
  std::unique_ptr<CommandClient> commands_;
};

}  // namespace halvard::kafka
