#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "runtime/background_credit.hpp"
#include "runtime/hedge.hpp"
#include "runtime/peer_delays.hpp"
#include "storage/log/roster_watch.hpp"
#include "storage/pieces/links.hpp"
#include "storage/pieces/messages.hpp"

namespace halvard::pieces {

/// A process's way to listed pieces. It asks a keeper on its own machine first, then the other
/// keepers, and then the archivers.
class Fetcher {
 public:
  struct Request {
    /// Its `id` is filled in here.
    Fetch fetch;
    /// As in `Listed`.
    std::vector<uint16_t> keepers;
    /// With one part for each range.
    std::function<void(std::vector<Bytes>)> on_parts;
    /// Called once, if the piece was deleted or every host has said that it lacks it. It is still
    /// asked for now and then.
    std::function<void(bool deleted)> on_gone;
    /// No archiver is asked.
    bool keepers_only = false;
    /// Where its reader began. A replay that needs the archives must not send live readers there.
    Pulse reader_from;
    /// No live window waits for it, so it takes only what is spare.
    bool background = false;
    /// A log node whose files the reader can read. It is asked first, and may answer through
    /// `on_whereabouts` in place of `on_parts`.
    Address neighbour;
    std::function<void(const store::Whereabouts&)> on_whereabouts;
    /// The reader stands in for one beside this keeper, which is therefore asked last.
    Address stood_in_for;
    /// Asked whenever every known host has said that it lacks the piece, but a keeper is not known.
    /// Returns whether that one is lost for good.
    std::function<bool()> gives_up_unknown;
  };

  /// Dropping it withdraws the request.
  using Ticket = std::shared_ptr<void>;

  Fetcher(Env& env, log::Roster roster);

  /// Links to the hosts that a reader of these shares will ask first.
  void prepare(const std::string& stream, const log::Slice& slice);
  /// The callbacks are never called from inside this call, and may drop any ticket.
  [[nodiscard]] Ticket fetch(Request request);
  const log::Roster& roster() const { return roster_; }

 private:
  struct Job {
    Request request;
    /// Who owes an answer.
    std::set<Address> asked;
    /// Since it last started over: who has answered without the piece, and who may have it after
    /// all.
    std::set<Address> lacking;
    std::set<Address> unsure;
    /// The stripe's `log::archiver_order`, once it is needed.
    std::vector<Address> archivers;
    bool archives_first = false;
    bool written_off = false;
    std::optional<Hedge> hedge;
    Pending again;
    /// In the background, it asks only while it has a step of the right credit.
    BackgroundCredit::Step step;
    BackgroundCredit* credit = nullptr;
    bool queued = false;
  };

  static std::string stripe_of(const Job& job);
  std::vector<Address> keepers_in_order(const Job& job) const;
  std::optional<Address> next_host(Job& job) const;
  void ask_next(uint64_t id, Job& job);
  /// Whether it may ask the host now. If not, it is queued.
  bool has_credit(uint64_t id, Job& job, const Address& host);
  void start_over(uint64_t id, Job& job);
  void take(const Address& host, Fetched answer);
  void on_link_change(const Address& host);

  Env& env_;
  log::Roster roster_;
  log::RosterWatch roster_watch_{env_, roster_};
  /// For hosts on this machine and on others.
  BackgroundCredit near_credit_;
  BackgroundCredit far_credit_;
  std::map<uint64_t, Job> jobs_;
  /// By stripe, the last piece that came from an archive, after its `reader_from`.
  std::map<std::string, std::pair<Pulse, Offset>> archived_;
  /// By stripe, the archiver that gave it.
  std::map<std::string, Address> last_archiver_;
  uint64_t last_id_ = 0;
  Patience usual_;
  HedgeBudget budget_;
  PeerDelays delays_;
  Links links_;
};

}  // namespace halvard::pieces
