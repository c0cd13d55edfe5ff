#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "formats/source_record.hpp"
#include "runtime/env.hpp"

namespace halvard {

/// A batch that a spool had set aside.
struct LateBatch {
  /// With its era.
  Pulse pulse;
  Bytes blocks;
  /// As in a `Batch`, whose pulse has no era.
  uint64_t checksum = 0;
  bool without_ids = false;
  /// As in a `Record`. Its upper half stands for the life that made the batch.
  uint64_t origin = 0;
  /// It is proved or declared to repeat none of the events that its pulse holds.
  bool is_new = false;
  MSGPACK_DEFINE(pulse, blocks, checksum, without_ids, origin, is_new)
};

/// The life that has a source's stream, and has not ended.
struct SourceHolder {
  uint64_t session = 0;
  /// As in `source::Open`.
  bool plays = false;
  /// For how long it has not been connected, at the least. Nothing if it is connected.
  std::optional<int64_t> away_ns;
  /// Its watermark, if windows wait for it.
  std::optional<Pulse> awaited_from;
  MSGPACK_DEFINE(session, plays, away_ns, awaited_from)
};

/// An order to an instrument. It becomes a record, so it takes effect at one pulse everywhere.
struct Command {
  static constexpr MessageType kType = 0x0401;

  enum class Kind : uint8_t {
    kStartRun,
    kStopRun,
    /// Adds `histogram`, or rebins the one with its name. Ingest gives it its id.
    kSetHistogram,
    kRemoveHistogram,
    kSetMask,
    kSetVetoMask,
    /// An operator's order that signs a silent source off.
    kCloseSource,
    /// Ends the era, with its runs and its sources' lives, so that any pulse ID may come next.
    kRestartTiming,
    /// Replaces `parts` of the description.
    kSetDescription,
    /// Only adds to the history an order that was carried out elsewhere, about `name` and `run`.
    kNote,
    /// Asks who holds the source `name`. It has no effect, so it only ever wants a ticket.
    kAskForHolder,
    /// Saves `late` in the stream of the source `name`, whose present life carries on.
    kSendLate,
    kPauseRun,
    kResumeRun,
    /// The root gives these two, as the sensors of a run's gates leave and enter their ranges.
    kShutGate,
    kOpenGate,
    /// Lets windows go on without the source of sensors `name`, whose life may join again. It is
    /// refused if the source has reached `at`, or has told of more pulses than `if_version`.
    kSuspendSource,
  };

  Kind kind = Kind::kStartRun;
  /// Random. A repeat gets the first answer while that is remembered, and has no second effect.
  uint64_t id = 0;
  /// Who gave it.
  std::string by;
  /// The first pulse under the new order. Without it, the next possible one.
  std::optional<Pulse> at;
  /// The run's title, or the name of the histogram to remove or of the source to close.
  std::string name;
  Preset preset;
  /// If not `kNoRun`, only this run is stopped, paused or resumed.
  RunId run = kNoRun;
  HistogramSpec histogram;
  /// Also fill the histogram from the start of the run.
  bool backfill = false;
  std::vector<PixelRange> mask;
  uint32_t veto_mask = 0;
  /// Refuse it unless this is the masks' version, the id of the histogram (0 for none), or the
  /// `filed_version` that a file was compared with.
  std::optional<uint64_t> if_version;
  /// Where its stream stood before it was first given. If an answer has been forgotten since, an
  /// unknown id may be a repeat, and is refused.
  std::optional<Offset> ticket;
  /// It has no effect, and is answered with a ticket.
  bool wants_ticket = false;
  Parts parts;
  /// `parts` are what a facility file has unlike the first description.
  bool from_file = false;
  /// What the history calls the order that a note is of.
  std::string noted;
  /// The parts that a file changes. Those that `parts` lacks go back to the first description's.
  /// It is empty in plans stored by 8c0f843, which are about every part.
  std::vector<std::string> edited;
  /// Its giver may repeat it under a new ticket, so its answer is kept long after the others.
  bool lasting = false;
  /// It has no effect. It gets the answer that its id has had, or else `kUnknownCommand`.
  bool only_recalls = false;
  /// With a note: the settings are stated again, and these stand in if ingest is still waiting for
  /// the entry `if_version`.
  std::optional<Settings> settings;
  std::optional<LateBatch> late;
  /// Ingest's own: that of the sensors which a change of the description begins.
  uint64_t generation = 0;
  RunFields fields;
  Gates gates;
  /// The run begins when those before it have ended.
  bool queues = false;
  /// A stop also cancels every run that has not begun.
  bool stops_all = false;
  /// Its cause is in the frames, so it is due at the next open pulse, however old that is.
  bool follows_frames = false;
  /// The writer's own, and never sent: timing has failed to say which pulse is the present one.
  bool lacks_present = false;
  /// Refuse it unless the last stopped run still ends here, in this pulse's era.
  std::optional<Pulse> if_ran_until;
  /// The `banks_that_come_to_wrap` by a change of the description. Its sender finds them, since
  /// ingest may read no table.
  std::vector<std::string> far_banks;
  /// If there are any, it is refused where it would touch a run of none of them.
  std::vector<std::string> proposals;
  MSGPACK_DEFINE(kind, id, by, at, name, preset, run, histogram, backfill, mask, veto_mask,
                 if_version, ticket, wants_ticket, parts, from_file, noted, edited, lasting,
                 only_recalls, settings, late, generation, fields, gates, queues, stops_all,
                 follows_frames, if_ran_until, far_banks, proposals)
};

struct CommandReply {
  static constexpr MessageType kType = 0x0402;

  uint64_t id = 0;
  /// Empty if the command is saved. Otherwise it names the cause.
  std::string error;
  /// With an error: no ingest answered, so the command may yet take effect.
  bool in_doubt = false;
  Pulse at;
  RunId run = kNoRun;
  HistogramId histogram = 0;
  /// The era of `at`.
  Era era = 0;
  Offset ticket;
  /// With a ticket of the timing stream, the entry of its newest `GivenOrder`.
  std::optional<Offset> last_order;
  /// With a ticket for a file's edit, the description once all that is planned has happened. `at`
  /// is then the end of the era's last stopped run.
  std::optional<Revision> revision;
  /// For a source's join, as in a `Standing`.
  std::optional<int64_t> era_age_ns;
  /// For `kAskForHolder`, whose `at` is the first pulse that the source has not told about.
  std::optional<SourceHolder> holder;
  /// From the timing stream, an entry whose settings follow from the command.
  Offset settings_at;
  /// If that source is timing, why no run could start at the command's `at`. Empty if one could.
  std::string no_start;
  /// The new run waits for the one before it or for timing, so it begins at `at` or later.
  bool queued = false;
  /// The names of a new run's sources, if the makeup has ever changed. They are not saved.
  std::vector<std::string> sources;
  /// Timing has yet to declare the pulses up to this stop. Should they show that `run` had ended
  /// already, it ends the queued run that had taken over.
  bool may_stop_later_run = false;
  /// The order is saved with its time, which the data has yet to pass. `at` is then only the
  /// earliest pulse that it can have.
  bool awaits_pulse = false;
  MSGPACK_DEFINE(id, error, in_doubt, at, run, histogram, era, ticket, last_order, revision,
                 era_age_ns, holder, settings_at, no_start, queued, sources, may_stop_later_run,
                 awaits_pulse)
};

/// Whether it needs the right to administer, and takes effect at once.
inline bool overrides_sources(const Command& command) {
  return command.kind == Command::Kind::kCloseSource ||
         command.kind == Command::Kind::kSuspendSource ||
         command.kind == Command::Kind::kRestartTiming || command.kind == Command::Kind::kNote;
}

/// Whether it needs the right to send, as a source does.
inline bool is_a_senders(const Command& command) {
  return command.kind == Command::Kind::kAskForHolder || command.kind == Command::Kind::kSendLate;
}

}  // namespace halvard

MSGPACK_ADD_ENUM(halvard::Command::Kind)
