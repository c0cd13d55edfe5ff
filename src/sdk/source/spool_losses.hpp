#pragma once

#include <deque>
#include <set>
#include <string_view>

#include "sdk/source/spool_format.hpp"
#include "sdk/source/spooled_core.hpp"

namespace halvard::source {

/// Makes `declaration` also stand for `dropped`: its pulses are lost, its events are counted, and
/// its watermark holds.
void add_dropped(Batch& declaration, const Batch& dropped, SpoolOptions::Kind kind,
                 std::string_view cause);

/// Whether the pulses of `dropped` lie far from those that `declaration` has lost. Its ID may be
/// wild, and would get the whole declaration refused.
bool leaps_from(const Batch& declaration, const Batch& dropped);

/// Sees to it that no pulse which may lack events is closed without being declared lost.
///
/// Where a record does not follow the one before, as after a crash or damage, nobody knows what lay
/// between. The next watermark then declares lost every pulse from the saved watermark up to the
/// highest that has been told about, or that a missing batch can have had, given how far out of
/// order this source has been, and how far ahead of its watermark. It says when it was taken, so
/// that ingest can add the pulses that had begun by then. Such a batch travels alone, since it
/// needs the true watermark and may be refused.
class SpoolLosses {
 public:
  /// `now` is by the spool's clock.
  SpoolLosses(const SpoolOptions& options, const Standing& standing, uint64_t spool, Duration now);

  /// Whether the record has events of a pulse that a saved watermark of the program's has closed,
  /// or of one too long before its join for them to be merely late.
  bool shuts_out(const SpoolRecord& record) const;
  /// For each record that is shut out, in order. A wrong watermark explains only the pulses that it
  /// closed. IDs that fall back further may have begun again, and so be of the next era.
  AsideRecord label(SpoolRecord record);
  /// Gives the next record's batch its cursor, and any loss that it must declare. Returns false,
  /// and changes nothing, if it must wait for earlier outcomes.
  [[nodiscard]] bool prepare(SpoolRecord& record, const Moment& taken);
  /// Whether every batch up to `place` has been prepared, or is declared missing.
  bool is_whole_through(SpoolPlace place) const {
    return !broken_ && last_.value_or(SpoolPlace{place.life, 0}) == place;
  }
  /// Batches are missing before the next record, even if it seems to follow.
  void note_break() { broken_ = true; }
  /// The outcome of the oldest prepared record.
  void settle(bool saved);

 private:
  struct Unsettled {
    Pulse closed;
    Pulse reach;
    bool declares_loss = false;
    /// Of its events, unless they may be late.
    std::optional<Pulse> pulse;
    /// How many of the watermarks that were on their way would shut its events out.
    size_t threats = 0;
  };

  bool is_too_far_back(const SpoolRecord& record) const;
  bool precedes_join(const Batch& batch) const;
  size_t threats_to(const Batch& batch) const;
  void give_cursors(SpoolRecord& record, bool is_broken_if_refused) const;
  void declare_break(Batch& batch) const;

  SpoolOptions::Kind kind_;
  double pulse_hz_;
  uint64_t spool_;
  Duration joined_at_;
  Era era_;
  Pulse closed_at_joining_;
  /// The highest saved watermark of the program's own. A join may have closed more.
  Pulse own_closed_;
  /// As far as is saved: the watermark, and the end of the pulses that were told about.
  Pulse closed_;
  Pulse reach_;
  /// One past the last pulse with saved events, or 0 if it knows of none.
  Pulse told_end_;
  /// The watermark before the program's last, and whether its IDs have since fallen behind that.
  Pulse stood_at_;
  bool has_fallen_ = false;
  /// The highest pulse with events, and as in `SpoolCursor`.
  Pulse highest_;
  uint64_t disorder_ = 0;
  uint64_t overhang_ = 0;
  /// Of the last record. Nothing at the start of a stream, where the ingest knows what is missing.
  std::optional<SpoolPlace> last_;
  bool broken_ = false;
  /// Whether it has told of an open pulse since it joined.
  bool has_begun_ = false;
  std::deque<Unsettled> unsettled_;
  /// Theirs, in order.
  std::multiset<Pulse> watermarks_;
};

}  // namespace halvard::source
