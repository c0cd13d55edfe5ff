#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/codec.hpp"

namespace halvard::kafka {

/// The two latest of some times. One alone may be wild, so only the earlier is sure.
struct Reach {
  int64_t last_ns = 0;
  int64_t sure_ns = 0;

  void add(int64_t time_ns);
  void add(const Reach& other);
  MSGPACK_DEFINE(last_ns, sure_ns)
};

/// Messages of a producer that have not come, and the times of those before and after them.
struct Hole {
  int64_t from_ns = 0;
  int64_t until_ns = 0;
  /// How many. Nothing if the producer began its count again there.
  std::optional<int64_t> messages;
};

/// Which of one producer's messages have come, by their `message_id`. They are given to it in order
/// of time, as far as they have come. A producer *counts* once two ids in a row have shown it.
/// Until then nothing is known to be missing.
class Tally {
 public:
  enum Verdict : uint8_t {
    kNew,
    kRepeat,
    /// It is older than what is remembered, or fits no count.
    kInDoubt,
    /// It would open one more hole. Nothing has changed.
    kNoRoom,
  };

  /// How a message is judged.
  struct Terms {
    int64_t disorder_ns = 0;
    /// The most stretches of ids that are kept.
    size_t room = 0;
    /// The bridge's file says that it counts.
    bool is_stated = false;
  };

  /// Messages up to this time may have come before, unrecorded.
  explicit Tally(int64_t forgotten_ns = 0) : forgotten_ns_(forgotten_ns) {}

  /// For an ev44, by the earliest of its pulses.
  Verdict add(int64_t id, int64_t time_ns, const Terms& terms);
  /// For each later pulse of a message that `add` has taken.
  void extend(int64_t id, int64_t first_ns, int64_t time_ns);
  /// For a pu00 of the same name, which may or may not take its id from the same count.
  void add_header(int64_t id, int64_t time_ns, const Terms& terms);
  /// For an ev44 with no events and no time, which has no place in the order.
  void add_blank(int64_t id);
  /// Those so far were sent before the pulses after this time. The highest may be forgotten, and
  /// then taken for missing.
  void keep_blanks(size_t ranges, int64_t until_ns);
  /// From now on ids mean nothing.
  void ignore_ids();
  /// Messages up to this time may have been passed on unrecorded.
  void doubt_through(int64_t time_ns) { forgotten_ns_ = std::max(forgotten_ns_, time_ns); }
  /// Its held messages have shown that.
  void note_that_it_counts() { counts_ = !ignores_ids_; }
  /// Stops waiting for the holes that end before the first time, and for the ends of lives before
  /// the second. Returns them.
  std::vector<Hole> settle(int64_t passed_ns, int64_t lives_ns, const Terms& terms);

  bool counts() const { return counts_; }
  bool counts_headers() const { return headers_ == kShareTheCount; }
  bool ignores_ids() const { return ignores_ids_; }
  /// How far it has come, with no hole that is still waited for.
  Reach reached() const;
  /// Of all its messages, or 0 if it has had none.
  int64_t first_ns() const { return first_ns_; }
  bool has_heard_before(int64_t time_ns) const { return first_ns_ != 0 && first_ns_ <= time_ns; }
  const Reach& heard() const { return heard_; }
  /// Whether its earliest remembered id is the first of a count.
  bool is_from_the_start() const { return !stretches_.empty() && stretches_[0].first_id <= 1; }

  MSGPACK_DEFINE(stretches_, heard_, first_ns_, forgotten_ns_, blanks_, counts_, same_ids_,
                 ignores_ids_, headers_, first_header_, end_header_)

 private:
  /// Consecutive ids that have all come.
  struct Stretch {
    /// Its life of the producer has the times after this one.
    int64_t life_ns = 0;
    int64_t first_id = 0;
    int64_t end_id = 0;
    int64_t first_ns = 0;
    Reach reach;
    /// Whether nothing before it is waited for.
    bool is_settled = false;
    MSGPACK_DEFINE(life_ns, first_id, end_id, first_ns, reach, is_settled)
  };
  /// Consecutive ids of messages that have no pulse.
  struct Blanks {
    int64_t end_id = 0;
    int64_t until_ns = INT64_MAX;
    MSGPACK_DEFINE(end_id, until_ns)
  };
  using Position = std::vector<Stretch>::iterator;
  enum Headers : uint8_t { kUnknown, kShareTheCount, kCountApart };

  Verdict judge(int64_t id, int64_t time_ns, const Terms& terms);
  /// The first stretch after this id, in the life that has this time, and that life.
  std::pair<Position, int64_t> locate(int64_t id, int64_t time_ns);
  void add_uncounted(int64_t time_ns);
  Verdict insert(Position next, Stretch stretch, const Terms& terms);
  void join(Stretch& one, const Stretch& other);
  void absorb_blanks();
  void learn_from_headers(int64_t id);
  void forget(size_t room);

  /// In order of life and id.
  std::vector<Stretch> stretches_;
  Reach heard_;
  int64_t first_ns_ = 0;
  int64_t forgotten_ns_;
  /// By their first ids.
  std::map<int64_t, Blanks> blanks_;
  bool counts_ = false;
  /// How many messages in a row have had the id of the one before.
  int64_t same_ids_ = 0;
  bool ignores_ids_ = false;
  uint8_t headers_ = kUnknown;
  /// While that is unknown, the latest consecutive ids of pu00s.
  int64_t first_header_ = 0;
  int64_t end_header_ = 0;
};

}  // namespace halvard::kafka
