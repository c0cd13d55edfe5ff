#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>

#include "adapters/kafka/config.hpp"
#include "adapters/kafka/yield.hpp"
#include "cluster/access/cluster.hpp"
#include "pipeline/ingest/orders/command_client.hpp"
#include "platform/real_env.hpp"
#include "sdk/source/source.hpp"

namespace halvard::kafka {

/// Thrown out of a wait when the bridge is told to stop. The next bridge finishes what is left.
struct Interrupted {};

/// The bridge's sources, and its way of giving commands. A process joins again only while its
/// timing stands, so that it does not displace its own successor.
class BridgeSources {
 public:
  using Tell = std::function<void(const Incident&)>;
  /// Which part of a step is still to be saved.
  enum class Delivery : uint8_t { kAll, kAllButCursor, kAllButCursorAndEvents, kOrders };

  BridgeSources(const cluster::Cluster& cluster, const Instrument& instrument, const Config& config,
                const std::atomic<bool>& stop);

  const Bytes& saved_cursor() const { return standings_.at(kTimingSource).cursor; }
  /// The first pulse that timing has not closed.
  Pulse declared() const { return standings_.at(kTimingSource).closed; }
  Era era() const { return standings_.at(kTimingSource).era; }
  /// The first pulse that no source has closed or told about.
  Pulse first_free() const;
  /// Whether another program has been a source of sensors. The cursor that `save` gets must say so.
  bool readings_displaced() const { return readings_displaced_; }

  /// Waits until all that was sent is saved, and then until the cursor is. Unless `passed_ns` is 0,
  /// every pulse before that time has been declared.
  void save(const Cursor& cursor, int64_t passed_ns = 0);
  /// Saves the cursor of a step, and sends what the step yields. `tell` gets what is refused.
  /// The yield counts sources as `dealt` does, and a source which that lacks gets nothing.
  void deliver(const Instrument& dealt, Cursor& cursor, const Yield& yield, Delivery delivery,
               const Tell& tell);
  /// See `remainder_for`. Unless the step `is_repeated`, its events cannot be counted.
  void deliver_remainder(const Instrument& dealt, const Step& step, const Yield& yield,
                         bool is_repeated, Pulse next, const Tell& tell);
  /// With no step to finish, a source has lost the closed pulses that it has not sent. One that
  /// is new to the bridge, or that `dealt` lacks, has lost the open ones too.
  void declare_unsent(const Instrument& dealt, const Progress& progress);
  /// A source whose pulses are not all closed stays, so that the next bridge can add to them.
  /// So does timing if sensors may follow it: they would take a sign-off for a stop of the beam.
  void sign_off(const Progress& progress);

  /// Throws `Error` if a source has failed, as when another bridge has taken over.
  void check();
  /// Whether an operator has closed one of its sources, and timing is still its own.
  bool was_closed_by_order() const;
  uint64_t saved_events() const;
  /// The sources whose values Halvard has ended since the last call.
  std::vector<SourceIndex> newly_suspended();

  /// The sources that an operator had closed when the bridge joined.
  const std::vector<std::string>& closed_sources() const { return closed_sources_; }

  /// A message that tells of this time has just been read.
  void note_read(int64_t time_ns);

 private:
  void send(SourceIndex index, Batch batch);
  void send_readings(SourceIndex index, Batch batch, const Yield& yield, const Tell& tell);
  void leave_out(SourceIndex index, const Reading& refused, Batch& batch, const Yield& yield,
                 const Tell& tell);
  /// How long its last pulse was held back. Sensors beside the bridge date their readings by that.
  Duration age_of(const Batch& batch) const;
  void flush(Source& source);
  void flush_all();
  /// Called each time that a wait has gone on for a while.
  void keep_waiting(const std::string& trouble);
  void bring_timing_to(Pulse pulse);
  void send_timing(std::vector<Batch> batches);
  /// Returns why it is refused, if it is.
  std::string give_next_order(Cursor& cursor, Command command);
  CommandReply give(const Command& command);

  const Instrument& instrument_;
  const SourceIndex notes_in_;
  const std::atomic<bool>& stop_;
  std::vector<std::string> closed_sources_;
  std::map<SourceIndex, std::unique_ptr<Source>> sources_;
  /// Where each will stand once all that was sent is saved.
  std::map<SourceIndex, Standing> standings_;
  bool readings_displaced_ = false;
  std::map<SourceIndex, uint64_t> suspensions_;
  /// When each time after the last declared pulse was first read.
  std::map<int64_t, Instant> first_read_;
  shell::RealEnv env_;
  std::unique_ptr<CommandClient> commands_;
};

}  // namespace halvard::kafka
