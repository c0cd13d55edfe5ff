#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "adapters/kafka/config.hpp"
#include "adapters/kafka/yield.hpp"
#include "cluster/access/cluster.hpp"
#include "pipeline/ingest/command_client.hpp"
#include "platform/real_env.hpp"
#include "sdk/source/source.hpp"

namespace halvard::kafka {

/// Thrown out of a wait when the bridge is told to stop. The next bridge finishes what is left.
struct Interrupted {};

/// The bridge's sources, and its way of giving commands.
class BridgeSources {
 public:
  BridgeSources(const cluster::Cluster& cluster, const Instrument& instrument, const Config& config,
                const std::atomic<bool>& stop);

  const Bytes& saved_cursor() const { return sources_.at(kTimingSource)->standing().cursor; }
  /// The first pulse that no source has closed or told about.
  Pulse first_free() const;

  /// Waits until all that was sent is saved, and then until the cursor is.
  void save(const Cursor& cursor);
  /// Saves the cursor of a step, and sends what the step yields. Returns the refused orders.
  std::vector<Incident> deliver(Cursor& cursor, const Yield& yield);
  /// With no step to finish, a source has lost the closed pulses that it has not sent.
  void declare_unsent(const Progress& progress);
  /// A source whose pulses are not all closed stays, so that the next bridge can add to them.
  void sign_off(const Progress& progress);

  uint64_t saved_events() const;

 private:
  void send(Source& source, Batch batch);
  void flush(Source& source);
  void flush_all();
  /// Called each time that a wait has gone on for a while.
  void keep_waiting(const std::string& trouble);
  void send_timing(std::vector<Batch> batches);
  /// Returns why it is refused, if it is.
  std::string give_next_order(Cursor& cursor, Command command);
  CommandReply give(const Command& command);

  const Instrument& instrument_;
  const SourceIndex notes_in_;
  const std::atomic<bool>& stop_;
  std::map<SourceIndex, std::unique_ptr<Source>> sources_;
  shell::RealEnv env_;
  std::unique_ptr<CommandClient> commands_;
};

}  // namespace halvard::kafka
