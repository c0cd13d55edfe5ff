#include "storage/log/fetching.hpp"

#include <algorithm>

#include "formats/log_slicing.hpp"

namespace halvard::log {
namespace {

/// For a process whose link works, but whose disk may not.
constexpr Duration kFetchPatience = 2 * kLongestWait;

/// Leaves the well-formed entries that follow each other within `range`.
void cut_to(store::OffsetRange range, std::vector<Entry>& entries) {
  auto entry = entries.begin();
  for (; entry != entries.end() && range.begin < range.end; range.begin = entry++->end()) {
    if (entry->offset != range.begin || !well_formed(*entry)) break;
    entry->deleted = std::min(entry->deleted, range.end - range.begin);
  }
  entries.erase(entry, entries.end());
}

}  // namespace

Fetching::Fetching(Peers& peers, std::vector<Address> sources, store::SegmentId segment,
                   store::OffsetRange range, OnFetched done)
    : Listener(peers, peers.env().random()),
      sources_(std::move(sources)),
      request_{id(), std::move(segment), range},
      done_(std::move(done)),
      unanswered_(sources_.size()) {
  step_ = env().after({}, [this] { ask_next(); });
}

void Fetching::ask_next() {
  asked_ = nullptr;
  step_.cancel();
  while (!sources_.empty()) {
    Peer* const peer = peers().find(sources_.back());
    sources_.pop_back();
    if (peer == nullptr || !peer->connected()) continue;
    asked_ = peer;
    peer->send(request_);
    step_ = env().after(kFetchPatience, [this] { ask_next(); });
    return;
  }
  std::exchange(done_, {})(unanswered_ > 0 ? std::nullopt : std::optional(std::vector<Entry>()));
}

void Fetching::on_reply(Peer& peer, Reply reply) {
  auto* const fetched = std::get_if<Fetched>(&reply);
  if (fetched == nullptr || &peer != asked_) return;
  --unanswered_;
  cut_to(request_.range, fetched->entries);
  if (fetched->entries.empty()) return ask_next();
  asked_ = nullptr;
  step_.cancel();
  std::exchange(done_, {})(std::move(fetched->entries));
}

void Fetching::on_link_change(Peer& peer) {
  if (&peer == asked_) ask_next();
}

}  // namespace halvard::log
