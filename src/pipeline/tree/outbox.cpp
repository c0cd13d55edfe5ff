#include "pipeline/tree/outbox.hpp"

#include <spdlog/spdlog.h>

#include "runtime/durations.hpp"

namespace halvard::tree {
namespace {

/// Only stored parts may be smaller than their sum, which would hide this one from the root.
bool have_sizes_of(const Counts& sum, std::span<const Counts> parts) {
  return std::ranges::all_of(parts, [&](const Counts& part) {
    return std::ranges::all_of(part.histograms, [&](const HistogramCounts& one) {
      return one.size ==
             std::ranges::lower_bound(sum.histograms, one.id, {}, &HistogramCounts::id)->size;
    });
  });
}

}  // namespace

Outbox::Outbox(Env& env, Link& parent, const Subscribe& subscription, Duration hold,
               std::function<void()> on_broken, std::shared_ptr<LastSum> last_sum)
    : env_(env),
      parent_(parent),
      hold_(hold),
      on_broken_(std::move(on_broken)),
      cut_(subscription.set.with({})),
      first_share_(subscription.set.shares.front()),
      told_from_(subscription.told_from),
      last_sum_(std::move(last_sum)),
      sent_(subscription) {}

void Outbox::add(Delta piece, Instant available_at) {
  if (sent_.fit(piece) == Frontier::Fit::kDuplicate) return;
  Held& held = held_.try_emplace(piece.begin, Held{.due = available_at + hold_}).first->second;
  if (std::ranges::count(held.pieces, piece.shares, &Delta::shares) > 0) return;
  held.pieces.reserve(sent_.count_at(piece.begin));
  held.shares += piece.shares.size();
  held.pieces.push_back(std::move(piece));
  flush();
}

void Outbox::skip_to(Pulse pulse) {
  sent_.skip_to(pulse);
  held_.erase(held_.begin(), held_.lower_bound(pulse));
  flush();
}

void Outbox::say_working() {
  if (parent_.backlog_bytes() == 0) parent_.send(Working{});
}

void Outbox::flush(Pulse begin, Held& held) {
  if (!held.pieces.empty() && first_share_.value >= held.pieces.front().width && is_told(begin)) {
    // The shares pass it together, as they do in the parent.
    if (begin != sent_.lowest()) return;
    sent_.skip_to(held.pieces.front().end);
    held = {};
    return;
  }
  const size_t wanted = sent_.count_at(begin);
  const bool is_due = env_.now() >= held.due;
  if (wanted == 0 || (held.shares < wanted && !is_due)) return;
  const auto ready = std::ranges::partition(
      held.pieces, [&](const Delta& piece) { return sent_.fit(piece) != Frontier::Fit::kNext; });
  size_t shares = 0;
  for (const Delta& piece : ready) shares += piece.shares.size();
  if (shares == 0 || (shares < wanted && !is_due)) return;
  send({ready.begin(), ready.end()});
  held.pieces.erase(ready.begin(), ready.end());
  held.shares -= shares;
  // A message for each late piece would make most work for the parent when there is least time.
  held.due = std::max(held.due, env_.now() + kLeastWait);
}

void Outbox::flush() {
  std::optional<Instant> wake;
  for (auto at = held_.begin(); at != held_.end();) {
    auto& [begin, held] = *at;
    flush(begin, held);
    const bool wanted = sent_.count_at(begin) > 0;
    if (wanted && held.shares > 0 && held.due > env_.now()) {
      wake = std::min(wake.value_or(held.due), held.due);
    }
    at = held.pieces.empty() && !wanted ? held_.erase(at) : std::next(at);
  }
  if (!wake) {
    timer_.cancel();
  } else if (!timer_.waiting() || *wake < timer_due_) {
    timer_due_ = *wake;
    timer_ = env_.after(*wake - env_.now(), [this] { flush(); });
  }
}

void Outbox::send(std::span<Delta> pieces) {
  Delta sum{.begin = pieces.front().begin,
            .end = pieces.front().end,
            .gaps = pieces.front().gaps,
            .width = pieces.front().width};
  std::vector<Counts> parts;
  parts.reserve(pieces.size());
  for (Delta& piece : pieces) {
    sum.shares.insert(sum.shares.end(), piece.shares.begin(), piece.shares.end());
    sum.stamps.raise(piece.stamps);
    parts.push_back(std::move(piece.counts));
  }
  std::ranges::sort(sum.shares);
  if (ShareSet set = cut_.with(sum.shares); last_sum_->set != set ||
                                            last_sum_->begin != sum.begin ||
                                            last_sum_->folded_ns != sum.stamps.folded_ns) {
    std::optional<Counts> counts = merge(parts);
    if (!counts || !have_sizes_of(*counts, parts)) {
      spdlog::error("a malformed delta for pulse {} ends its subscription", sum.begin);
      breaking_ = env_.after({}, on_broken_);
      return;
    }
    sum.counts = std::move(*counts);
    *last_sum_ = {std::move(set), sum.begin, sum.stamps.folded_ns, Packet::of(sum)};
  }
  sent_.advance(sum);
  parent_.send_packet(last_sum_->packet);
}

}  // namespace halvard::tree
