#include "storage/pieces/third_copies.hpp"

#include <algorithm>

#include "model/shares/stripe_names.hpp"
#include "storage/pieces/plan.hpp"

namespace halvard::pieces {
namespace {

/// About one piece at full rate, so that a live one never waits behind more.
constexpr size_t kOverdueStepBytes = size_t{256} << 10;

bool is_in_order(const log::Ranges& ranges) {
  Offset reached;
  return std::ranges::all_of(ranges, [&](const store::OffsetRange& range) {
    return std::exchange(reached, range.end) <= range.begin && range.begin < range.end;
  });
}

}  // namespace

ThirdCopies::ThirdCopies(Env& env, const log::Roster& roster, store::Store& store, Journal& journal,
                         const Trimmer& trimmer)
    : env_(env),
      roster_(roster),
      store_(store),
      journal_(journal),
      trimmer_(trimmer),
      links_(env, {.on_message =
                       [this](const Address& holder, const Message& message) {
                         const auto answer = decode<OverduePieces>(message.body);
                         return message.type == OverduePieces::kType && answer &&
                                take(holder, *answer);
                       },
                   .on_change =
                       [this](const Address& holder) {
                         if (step_ == Step::kFetching && offers_.front().holder == holder)
                           finish_step(false);
                       }}),
      round_(env.after({}, [this] { make_offers(); })) {}

const Stripe* ThirdCopies::find_stripe(const std::string& name) const {
  if (!is_stripe(name) || !takes_pieces(roster_, listing_stream(name))) return nullptr;
  const Layout& layout = roster_.layouts.find(listing_stream(name))->second;
  if (layout.copies >= kCopies || stripe_of(name) >= layout.stripes.size()) return nullptr;
  return &layout.stripes[stripe_of(name)];
}

log::Ranges ThirdCopies::unsecured(const store::SegmentId& segment,
                                   const log::Ranges& sequences) const {
  const Mark secured = trimmer_.secured(segment.stream);
  if (Mark::end_of(segment.epoch.value) <= secured) return {};
  if (segment.epoch.value > secured.life) return sequences;
  return log::without(sequences, {{Offset{}, Offset{secured.sequence + 1}}});
}

void ThirdCopies::make_offers() {
  round_ = env_.after(kOfferInterval, [this] { make_offers(); });
  auto& ends = ends_.emplace_back();
  for (const store::SegmentId& segment : store_.segments()) {
    if (find_stripe(segment.stream) == nullptr) continue;
    if (const log::Ranges held = store_.held(segment); !held.empty())
      ends[segment] = held.back().end;
  }
  if (std::ssize(ends_) <= kOverdueAfter / kOfferInterval) return;
  for (const auto& [segment, end] : ends_.front()) {
    const Stripe* const stripe = find_stripe(segment.stream);
    const Overdue offer{
        env_.address(), segment,
        unsecured(segment, log::without(store_.held(segment), {{end, Offset::max()}}))};
    if (stripe == nullptr || offer.sequences.empty()) continue;
    for (const Address& keeper : stripe->keepers) {
      if (keeper != env_.address() && links_.backlog_bytes(keeper) < kOverdueStepBytes)
        links_.send(keeper, Packet::of(offer));
    }
  }
  ends_.pop_front();
}

bool ThirdCopies::hear(Overdue offer) {
  if (!is_in_order(offer.sequences)) return false;
  // The two may have different rosters for a moment.
  if (find_stripe(offer.segment.stream) == nullptr ||
      std::ranges::count(roster_.logs, offer.holder) == 0)
    return true;
  const auto known = std::ranges::find_if(offers_, [&](const Overdue& other) {
    return other.holder == offer.holder && other.segment == offer.segment;
  });
  (known == offers_.end() ? offers_.emplace_back() : *known) = std::move(offer);
  fetch_next();
  return true;
}

void ThirdCopies::fetch_next() {
  while (step_ == Step::kNone && !offers_.empty()) {
    const Overdue& offer = offers_.front();
    const log::Ranges lacking =
        log::without(unsecured(offer.segment, offer.sequences), store_.held(offer.segment));
    if (lacking.empty() || !links_.up(offer.holder) || store_.space() != store::Space::kPlenty) {
      offers_.pop_front();
      continue;
    }
    step_ = Step::kQueued;
    turn_ = env_.port().request(Urgency::kRest, offer.holder, [this, from = lacking.front().begin] {
      const Overdue& first = offers_.front();
      if (!links_.up(first.holder)) return finish_step(false);
      step_ = Step::kFetching;
      links_.send(first.holder, Packet::of(FetchOverdue{first.segment, from}));
    });
  }
}

Pending ThirdCopies::serve(Link& link, const FetchOverdue& request) {
  if (!is_stripe(request.segment.stream)) {
    link.send(OverduePieces{});
    return {};
  }
  return store_.read(
      request.segment, request.from, kOverdueStepBytes,
      [&link](std::vector<log::Entry> entries) { link.send(OverduePieces{std::move(entries)}); });
}

bool ThirdCopies::take(const Address& holder, const OverduePieces& answer) {
  if (step_ != Step::kFetching || offers_.front().holder != holder) return false;
  step_ = Step::kWriting;
  const auto left = std::make_shared<size_t>(answer.entries.size() + 1);
  const auto saved = [this, left, before = taken_](bool synced) {
    taken_ += synced ? 1 : 0;
    if (--*left == 0) finish_step(taken_ > before);
  };
  Overdue& offer = offers_.front();
  for (const log::Entry& found : answer.entries) {
    const std::optional<Label> label = decode<Label>(found.head);
    std::optional<log::Entry> entry = label ? entry_of(*label, found.body) : std::nullopt;
    const bool is_offered = entry && segment_of(label->name) == offer.segment &&
                            log::contains(offer.sequences, entry->offset);
    // Each is tried once for each offer, whatever becomes of it.
    offer.sequences = log::without(offer.sequences, {{Offset{}, found.end()}});
    is_offered ? journal_.keep(*label, std::move(*entry), saved) : saved(false);
  }
  saved(false);
  return true;
}

// An offer that gives nothing is dropped, and comes again with the holder's next round.
void ThirdCopies::finish_step(bool took_any) {
  if (took_any) offers_.push_back(offers_.front());
  offers_.pop_front();
  step_ = Step::kNone;
  next_step_ = env_.after({}, [this] {
    if (step_ == Step::kNone) turn_.reset();
    fetch_next();
  });
}

}  // namespace halvard::pieces
