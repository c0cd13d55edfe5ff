#pragma once

#include "pipeline/tree/fold_stream.hpp"
#include "pipeline/tree/outbox.hpp"
#include "pipeline/tree/parent_services.hpp"

namespace halvard::tree {

/// A node's work for one subscription. It follows whichever stream has the parent's next window.
class FoldService final : public ParentService, FoldStream::Subscriber {
 public:
  FoldService(Env& env, FoldStreams& streams, Link& parent, const Subscribe& subscription,
              std::function<void()> end, std::shared_ptr<LastSum> last_sum);
  ~FoldService() override;

  void skip(const Skip& skip) override;

 private:
  bool has_room() const override { return !outbox_.congested(); }
  bool is_told(Pulse begin) const override { return outbox_.is_told(begin); }
  void take(const Delta& delta, Instant available_at) override;
  void on_part() override;
  void on_went_round(const Address& node) override { parent_.send(WentRound{node}); }
  void on_dropped() override { stream_.reset(); }

  void choose_stream();
  void choose_stream_soon();

  Env& env_;
  FoldStreams& streams_;
  Link& parent_;
  ShareSet set_;
  Outbox outbox_;
  /// Null only while the parent's link is congested.
  std::shared_ptr<FoldStream> stream_;
  Pending choosing_;
};

}  // namespace halvard::tree
