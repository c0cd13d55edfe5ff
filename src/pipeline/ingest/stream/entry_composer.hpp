#pragma once

#include <functional>
#include <optional>
#include <string>

#include "formats/log_entry.hpp"
#include "pipeline/ingest/checks/admission.hpp"
#include "pipeline/ingest/orders/given_order.hpp"
#include "pipeline/ingest/orders/table_saver.hpp"
#include "pipeline/ingest/orders/writer_task.hpp"
#include "pipeline/ingest/state/state.hpp"
#include "pipeline/ingest/timeline/timeline.hpp"

namespace halvard::ingest {

/// A command's answer is remembered while it is among this many, and for this many entries: about
/// an hour of timing. After that, a repeat is told by `KeptAnswers`, or its ticket gets it refused.
/// Clocks play no part.
inline constexpr size_t kMaxAnswers = 128;
inline constexpr uint64_t kAnswerEntries = 200'000;
/// Answers travel in every entry, so only this many of the latest keep the cause of a refusal.
inline constexpr size_t kAnswersWithCauses = 8;

/// Composes one stream's entries. Each change of state is written, with the state after it, as one
/// entry; so whichever entries survive a takeover, the last of them is a sound place to go on from.
/// Nothing that it returns may be told to anyone before the entries so far have committed.
class EntryComposer {
 public:
  struct Outlet {
    std::function<void(log::Entry)> append;
    std::function<int64_t()> wall_ns;
  };

  /// `state` is that of the entry before `next`, or nothing for a new stream.
  EntryComposer(const Instrument& instrument, SourceIndex source, std::optional<StreamState> state,
                Offset next, Outlet outlet);
  EntryComposer(const EntryComposer&) = delete;
  EntryComposer& operator=(const EntryComposer&) = delete;

  const StreamState& state() const { return state_; }
  Offset next() const { return next_; }
  Standing standing() const;

  /// Writes an entry that changes nothing. If it commits, this writer is not stale.
  void probe();
  void begin_session(uint64_t id);
  /// Records that windows wait for the source from `from` on.
  void join(Pulse from, Era era = 0, std::optional<int64_t> era_age_ns = {});
  /// Follows a restart of timing, which ends the source's life if it has joined.
  void follow_restart(Era era);
  /// Saves or refuses the session's next parcel.
  void take(source::Parcel parcel, Admission verdict);

  /// Where the timing stream's settings are, while they still have to be read back.
  std::optional<Offset> missing_settings() const;
  void restore_settings(Settings settings);
  /// The timing stream's are read back too.
  KeptAnswers& kept_answers() { return kept_; }
  /// False while the answer depends on what is still to be read back. The order must then wait.
  bool can_obey(const WriterTask& order) const;
  CommandReply obey(const WriterTask& order);
  /// How much of its tables obeying it would write. These two need `can_obey`.
  size_t unsaved_table_bytes(const Command& command) const;
  /// Writes a section's worth of that ahead.
  void save_some_tables(const Command& command);

 private:
  std::optional<CommandReply> earlier_answer(const Command& command) const;
  CommandReply carry_out(const Command& command, Record& record);
  void restate_settings(const Command& write_off);
  CommandReply restart_timing(const std::string& by, Record& record);
  std::optional<int64_t> age_of(int64_t time_ns) const;
  void forget_answers();
  void begin_next_era();
  OpenEntry& open_entry(Pulse pulse);
  /// Returns false if they only repeat what an earlier life saved.
  bool note_events(const Batch& batch, uint64_t events);
  void sign_off(std::string why);
  void write(Record record, log::Entry entry, std::optional<TableSection> section = {});
  void complete_listing(pieces::Listing& listing, Pulse reach);
  void append(Record record, log::Entry entry);

  const Instrument& instrument_;
  bool has_events_;
  StreamState state_;
  KeptAnswers kept_;
  Offset next_;
  /// Whether a record since the last that woke readers lists pieces.
  bool listed_since_wake_ = false;
  /// It goes into the next entry.
  std::optional<GivenOrder> given_;
  Outlet outlet_;
  std::optional<Timeline> timeline_;
  TableSaver tables_{[this](TableSection section, Bytes bytes) {
    write({}, {.wakes = true, .body = std::move(bytes)}, std::move(section));
    return next_ - 1;
  }};
};

}  // namespace halvard::ingest
