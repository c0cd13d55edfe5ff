#pragma once

#include <map>

#include "runtime/role.hpp"
#include "storage/log/roster_watch.hpp"
#include "storage/pieces/callers.hpp"
#include "storage/pieces/journal.hpp"
#include "storage/pieces/links.hpp"
#include "storage/pieces/third_copies.hpp"
#include "storage/pieces/trimmer.hpp"

namespace halvard::pieces {

/// A log node's side of the protocol: it checks, passes on and syncs pieces, signs receipts for
/// them, and serves them to readers. It knows only the streams whose pieces come to it.
class Server {
 public:
  Server(Env& env, store::Store& store, log::Roster roster);

  /// Takes a link whose first message `is_piece_message`.
  void adopt(std::unique_ptr<Link> link, const Message& first) {
    callers_.adopt(std::move(link), first);
  }
  void add_to(Report& report) const;

 private:
  /// A piece on its way to the disk.
  struct Writing {
    Instant since;
    /// An archiver's fetches that wait for it.
    std::vector<std::function<void()>> fetches;
    Pending limit;
  };
  using WritingKey = std::tuple<Mark, uint32_t, uint64_t, std::string>;

  static WritingKey key_of(const Name& name) {
    return {name.mark, name.stripe, name.hash, name.stream};
  }
  bool handle(Callers::Id id, Link& link, const Message& message);
  bool may_send(const Link& link, const std::string& stream) const;
  void watch(Callers::Id id, Link& link, const Watch& request);
  Links& relays_of(const std::string& stream);
  bool put(Link& link, Put request);
  void send_receipt(const Label& label, bool synced);
  Receipt receipt_for(const Label& label, bool synced) const;
  bool fetch(Callers::Id id, Link& link, Fetch request);
  bool answer(Callers::Id id, Link& link, Fetch request);
  void finish_writing(const Label& label, bool synced);
  bool is_busy() const;

  Env& env_;
  store::Store& store_;
  log::Roster roster_;
  Journal journal_;
  RestartCheck restart_;
  Trimmer trimmer_;
  ThirdCopies third_copies_{env_, roster_, store_, journal_, trimmer_};
  log::RosterWatch roster_watch_{env_, roster_, [this] {
                                   trimmer_.note_own_stripes();
                                   restart_.forget_removed_streams();
                                 }};
  Callers callers_;
  /// To other log nodes. Each instrument has its own, so that it waits behind no other's pieces.
  std::map<std::string, Links> relays_;
  /// By stream, the links that watch it, and for which life.
  std::map<std::string, std::map<Callers::Id, uint64_t>> watchers_;
  std::map<WritingKey, Writing> writing_;
  /// Until then, it counts as taking in a backlog.
  Instant busy_until_;
  uint64_t refused_ = 0;
  uint64_t not_passed_on_ = 0;
  uint64_t bytes_served_ = 0;
};

}  // namespace halvard::pieces
