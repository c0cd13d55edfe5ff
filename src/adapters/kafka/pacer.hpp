#pragma once

#include <array>
#include <functional>
#include <optional>
#include <vector>

#include "adapters/kafka/config.hpp"
#include "adapters/kafka/cursor.hpp"

namespace halvard::kafka {

/// After this long away from Kafka, the brokers may have been down, or a topic recreated, unseen.
inline constexpr Duration kLongAbsence = 2s;
/// By default librdkafka's producers wait up to this long between attempts to reconnect.
inline constexpr Duration kProducerBackoff = 10s;

/// How long producers may yet take to reconnect, if the brokers were down for all of an absence.
Duration grace_after(Duration absence);

/// Decides which partition to read, and how far pulses may be numbered and closed. It decides only
/// when things happen, so none of it is saved.
class Pacer {
 public:
  /// No partition counts as silent before `quiet_from`. Pulses are numbered up to `closed_ns`.
  Pacer(const Config& config, const std::vector<Place>& places, Instant now, Instant quiet_from,
        int64_t closed_ns = 0, int64_t pulse_lag_ns = 0,
        std::optional<int64_t> clock_lead_ns = std::nullopt);

  /// The bridge has not asked the brokers for this long, which is no silence of the producers'.
  void note_absence(Duration absence, Instant now, Instant quiet_from);
  /// Until when producers are being given time to reconnect.
  Instant quiet_from() const { return graces_.back().until; }

  /// Where the brokers say that each partition ends.
  void set_ends(const std::vector<int64_t>& ends);
  /// Which partitions have an in-sync replica that is down. Their ends may hide messages.
  void set_stalled(const std::vector<bool>& stalled, Instant now);
  /// The partition has been read up to `next`.
  void advance(size_t partition, int64_t next);
  /// It had a message, which may tell of a time. `now_ns` is the bridge's clock.
  void note(size_t partition, std::optional<int64_t> time_ns, int64_t written_ns, Instant now,
            int64_t now_ns, size_t bytes = 0);

  /// Of the partitions with unread messages, the one that is furthest behind.
  std::optional<size_t> next_to_read() const;
  /// Whether no other partition keeps pulses from being numbered for longer.
  bool holds_back(size_t partition, Instant now) const;
  /// A step up to what has been read. `now` and `now_ns` are from before `set_ends`.
  Step step(Instant now, int64_t now_ns, int64_t promised_ns = 0) const;
  std::vector<int64_t> positions() const;
  /// Whether no partition has or may be hiding messages of pulses that have not been read.
  bool has_read_pulses(Instant now) const;
  /// The latest time that messages of pulses bear out.
  int64_t newest_ns() const;
  /// The latest time that a pulse can have had by now.
  int64_t credible_ns(int64_t now_ns) const;
  /// What the pulses' clock must have reached, though no message may say so. It is 0 if that
  /// clock is far behind, as a recording's is, which need not keep time.
  int64_t pulse_clock_ns(Instant now, int64_t now_ns) const;
  /// How far the bridge's clock is ahead of the messages'. Those that were there at its start may
  /// be of any age, so what the last bridge knew holds until a new one comes.
  int64_t clock_lead_ns(Instant now, int64_t now_ns) const;

 private:
  /// A run of messages that all lie beyond what is sure.
  struct Leap {
    int64_t least_ns = kNeverNs;
    /// How far it has come from there by small steps.
    int64_t reached_ns = 0;
    int64_t last_ns = 0;
    size_t messages = 0;
    size_t bytes = 0;
  };

  /// Until then, any partition may be lacking messages from after that time.
  struct Grace {
    Instant until;
    int64_t from_ns = 0;
  };

  struct Lane {
    TopicUse use;
    int64_t next = 0;
    int64_t end = 0;
    int64_t last_ns = 0;
    /// The latest time that two messages in a row have reached, so that one alone moves nothing.
    int64_t reached_ns = 0;
    /// A time that it reached by small steps, or that a great many messages bear out. In a backlog
    /// no clock shows a time to be wild, so only this counts while there is more to read.
    int64_t sure_ns = 0;
    Leap leap;
    /// When `last_ns` was set.
    Instant told_at;
    Instant heard_at;
    std::optional<Instant> stalled_at;
    /// How far each of its last two times was ahead of the computers' clocks.
    std::array<int64_t, 2> leads_ns{};
    /// When the first was sent of the messages in a row that were ahead, and whether that is long.
    int64_t ahead_from_ns = kNeverNs;
    bool stays_ahead = false;

    int64_t read_ns() const { return next < end ? std::min(sure_ns, reached_ns) : reached_ns; }
  };

  void note_leap(Lane& lane, int64_t time_ns, size_t bytes) const;
  /// How far the pulses' clock is ahead of the computers', as every partition has shown for a
  /// while.
  int64_t pulse_lead_ns() const;
  void note_lag(int64_t lag_ns, int64_t sent_ns);
  /// Whether it is known to have, or may be hiding, messages that have not been read.
  bool unread(const Lane& lane, Instant now) const;
  /// The time up to which a lane lets pulses be closed, or `kNeverNs` after this much silence.
  int64_t closable(const Lane& lane, Instant now, Duration patience) const;
  /// The same for numbering them, and for each lane in turn.
  std::vector<int64_t> numberable(Instant now) const;
  std::vector<Duration> patiences(Instant now) const;
  /// The time that both the bridge's clock and the messages have reached.
  int64_t agreed_ns(Instant now, int64_t now_ns) const;
  void note_present(int64_t time_ns, Instant now);

  Config config_;
  /// Never empty.
  std::vector<Grace> graces_;
  std::vector<Lane> lanes_;
  /// The facility's time as messages tell it, less the steady clock.
  std::optional<Duration> present_;
  /// The last bridge's `clock_lead_ns`, while it holds.
  std::optional<int64_t> former_lead_ns_;
  bool knows_ends_ = false;
  /// How far pulses' times are behind `present_`, by the message that was written last, and when it
  /// was.
  int64_t pulse_lag_ns_;
  int64_t lag_written_ns_ = 0;
  /// Its least in the last span of Kafka's time and in the present one, and when that began. A
  /// delay passes, while a clock's error stays.
  std::array<int64_t, 2> least_lags_ns_{kNeverNs, kNeverNs};
  int64_t span_from_ns_ = 0;
};

}  // namespace halvard::kafka
