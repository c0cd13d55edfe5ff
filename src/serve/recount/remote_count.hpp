#pragma once

#include <deque>
#include <list>
#include <set>

#include "runtime/env.hpp"
#include "serve/recount/messages.hpp"
#include "storage/log/ranges.hpp"

namespace halvard::recount {

/// An archiver that can be asked to count.
struct RunningArchiver {
  Address address;
  /// By stream, the entries that it has or may be about to have.
  std::map<std::string, log::Ranges> streams;
};

/// Deals pieces out to the archivers that hold them, and adds each piece's counts once. An archiver
/// with nothing else to do repeats another's open request, so none that is slow or gone is waited
/// for.
class RemoteCount {
 public:
  /// An archiver that owes a reply for this long is done without.
  static constexpr Duration kPatience = 60s;

  /// `env` and `sums` outlive it.
  RemoteCount(Env& env, const std::vector<RunningArchiver>& archivers, const CountRules& rules,
              Sums& sums);

  void add(const std::vector<PieceList>& lists);
  bool done() const { return jobs_.empty(); }
  /// The pieces that no archiver has counted, or will.
  std::vector<PieceList> take_uncounted() { return std::exchange(uncounted_, {}); }
  uint64_t events() const { return events_; }

 private:
  struct Job {
    PieceList list;
    /// Who has said that it lacks these pieces, and how many owe a reply.
    std::set<Address> lacking;
    size_t owed = 0;
  };
  struct Archiver {
    RunningArchiver running;
    std::unique_ptr<Link> link;
    /// The jobs that it owes replies for, in order. Another may have done them since.
    std::deque<uint64_t> open;
    Pending patience;
  };

  static bool may_take(const Archiver& archiver, const Job& job);
  void dial(Archiver& archiver, const Packet& rules);
  void deal();
  void ask(Archiver& archiver, uint64_t id, Job& job);
  void await_reply(Archiver& archiver);
  void take(Archiver& archiver, CountReply reply);
  void give_up(Archiver& archiver, const std::string& cause);

  Env& env_;
  Sums& sums_;
  std::list<Archiver> archivers_;
  std::map<uint64_t, Job> jobs_;
  uint64_t last_job_ = 0;
  std::vector<PieceList> uncounted_;
  uint64_t events_ = 0;
};

}  // namespace halvard::recount
