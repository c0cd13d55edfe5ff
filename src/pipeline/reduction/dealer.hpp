#pragma once

#include <set>

#include "pipeline/reduction/host.hpp"
#include "pipeline/reduction/messages.hpp"

namespace halvard::reduction {

/// Deals jobs out to the reducers that keep their pieces, and passes on one reply to each. A job
/// that is overdue also goes to another, so none that is slow or gone is waited for.
class Dealer {
 public:
  /// `on_reply` must not destroy it. The references outlive it.
  Dealer(Host& host, const Instrument& instrument, const ReductionOrder& order,
         std::function<void(const Job&, JobReply)> on_reply);

  /// The jobs of a stretch of the run share its `windows`, and have none of their own.
  void add(std::vector<Job> jobs, std::vector<Window> windows);
  bool is_idle() const { return jobs_.empty(); }
  /// Whether it has enough to keep every reducer busy.
  bool is_full() const;

 private:
  struct Reducer {
    /// Null until it is first needed.
    std::unique_ptr<Link> link;
    uint32_t capacity = 0;
    /// When each job was sent that it has not answered. Another may have done it since.
    std::map<uint64_t, Instant> owed;
    /// Since when it has owed an answer without giving any.
    std::optional<Instant> quiet_since;
    Pending redial;
  };
  struct Open {
    Job job;
    std::shared_ptr<const std::vector<Window>> windows;
    /// Those that have not failed at it, with the keepers of its pieces first.
    std::vector<Reducer*> reducers;
    size_t failures = 0;
  };

  void dial(const Address& address);
  void hang_up(const Address& address);
  void tick();
  Duration patience() const;
  Reducer* choose(const Open& open) const;
  void deal();
  void take(Reducer& reducer, JobReply reply);

  Host& host_;
  const Instrument& instrument_;
  Packet hire_;
  std::function<void(const Job&, JobReply)> on_reply_;
  std::map<Address, Reducer> reducers_;
  std::map<uint64_t, Open> jobs_;
  uint64_t last_id_ = 0;
  Duration usual_time_{};
  Pending ticking_;
};

}  // namespace halvard::reduction
