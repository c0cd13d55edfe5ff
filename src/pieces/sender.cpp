#include "pieces/sender.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/planted.hpp"
#include "events/blocks.hpp"
#include "log/slicing.hpp"
#include "pieces/timing.hpp"

namespace halvard::pieces {
namespace {

/// What may be on its way to the hosts: for each stripe, and at least.
constexpr size_t kFlightBytesPerStripe = size_t{1} << 20;
constexpr size_t kLeastFlightBytes = size_t{4} << 20;
/// Pieces that are far ahead would only stand in the way of the records of earlier ones.
constexpr size_t kFlightPiecesPerStripe = 16;
/// A host with this much queued for it is sent nothing more, since that cannot be taken back.
constexpr size_t kMaxQueuedBytes = size_t{16} << 20;
/// The budget holds a whole batch's pieces, and so many more.
constexpr size_t kSpareHedges = 8;

}  // namespace

size_t Sender::Piece::receipts() const {
  const auto count =
      std::ranges::count_if(attempts, [](const auto& item) { return item.second.signature != 0; });
  return static_cast<size_t>(count) + (count > 0 && planted(Bug::kListedWithOneReceipt) ? 1 : 0);
}

Sender::Sender(Env& env, std::string stream, uint64_t life, Layout layout,
               std::function<void()> on_change)
    : env_(env),
      stream_(std::move(stream)),
      life_(life),
      on_change_(std::move(on_change)),
      usual_(kLeastPatience, kMostPatience),
      budget_(static_cast<double>(layout.stripes.size() + kSpareHedges)),
      delays_(env, kLeastPatience),
      links_(env, {.greeting =
                       [this] {
                         const uint64_t first = cuts_.empty() ? unsent_ : cuts_.begin()->first;
                         return Packet::of(Watch{stream_, {life_, first}, unsent_});
                       },
                   .on_message =
                       [this](const Address& host, const Message& message) {
                         return dispatch(message,
                                         [&](const Receipt& receipt) { take(host, receipt); });
                       },
                   .on_change = [this](const Address& host) { on_link_change(host); }}) {
  set_layout(std::move(layout));
}

void Sender::set_layout(Layout layout) {
  layout_ = std::move(layout);
  for (const Address& host : layout_.hosts) links_.dial(host);
}

bool Sender::has_room() const {
  const size_t flight = std::max(kLeastFlightBytes, layout_.stripes.size() * kFlightBytesPerStripe);
  return unstored_bytes_ < flight &&
         unstored_pieces_ < layout_.stripes.size() * kFlightPiecesPerStripe &&
         bytes_ < kMaxUnsettledBytes / 4;
}

void Sender::offer(uint64_t sequence, const Bytes& blocks, size_t waiting) {
  const std::vector<Stripe>& stripes = layout_.stripes;
  if (stripes.empty() || blocks.size() < stripes.size() * layout_.least_piece_bytes) return;
  const std::optional<events::BlockIndex> index = events::index_blocks(blocks.span());
  if (!index || index->ends.empty()) return;
  unsent_ = sequence + 1;
  Cut& cut = cuts_[sequence];
  cut.phase = std::exchange(blocks_, blocks_ + index->ends.size());
  cut.bytes = blocks.size();
  cut.offered_at = env_.now();
  bytes_ += cut.bytes;
  unstored_bytes_ += cut.bytes;
  unstored_pieces_ += stripes.size();

  const auto first_block = [&](size_t stripe) {
    const Share share =
        stripe < stripes.size() ? stripes[stripe].first_share : Share{layout_.shares};
    return log::first_block(index->ends.size(), cut.phase, share, layout_.shares);
  };
  const std::set<Address> slow = delays_.slow(layout_.hosts);
  for (uint32_t stripe = 0; stripe < stripes.size(); ++stripe) {
    const uint32_t begin = first_block(stripe);
    const uint32_t end = first_block(stripe + 1);
    Piece& piece = cut.pieces.emplace_back();
    piece.blocks = log::blocks_between(blocks, index->ends, begin, end);
    piece.label = {{stream_, {life_, sequence}, stripe, checksum(piece.blocks.span())},
                   end - begin,
                   events::index_blocks(piece.blocks.span()).value_or(events::BlockIndex{}).events};
    piece.backlog = waiting > layout_.backlog_batches;
    piece.keepers = stripes[stripe].keepers;
    send(piece, slow);
    hedge(piece);
  }
}

void Sender::hedge(Piece& piece) {
  const auto moved_since = [this, &piece](Instant since) {
    return std::ranges::any_of(piece.route, [&](const Address& host) {
      return delays_.moved_since(host, piece.label.name.mark.sequence, since);
    });
  };
  // A host that has synced the piece, and has not got it to the others, may never.
  const auto stranded = [&piece] {
    return !piece.route.empty() && piece.attempts.at(piece.route.front()).signature != 0;
  };
  const auto send_again = [this, &piece] {
    if (!piece.route.empty()) missed_at_[piece.route.front()] = env_.now();
    if (!planted(Bug::kNoHedge)) send(piece, delays_.slow(layout_.hosts));
    on_change_();
  };
  piece.hedge.emplace(env_, usual_, budget_, Hedge::Work{moved_since, send_again, stranded});
}

std::vector<Address> Sender::candidates(const Piece& piece) const {
  std::vector<Address> hosts;
  const auto consider = [&](const Address& host) {
    const auto attempt = piece.attempts.find(host);
    const bool answered = attempt != piece.attempts.end() &&
                          (attempt->second.refused || attempt->second.signature != 0);
    if (!answered && links_.up(host)) hosts.push_back(host);
  };
  std::ranges::for_each(piece.keepers, consider);
  // Each stripe starts elsewhere among the others, so that a slow host's load falls on many.
  const size_t first = kCopies * (piece.label.name.stripe + size_t{1});
  for (size_t step = 0; step < layout_.hosts.size(); ++step) {
    const Address& host = layout_.hosts[(first + step) % layout_.hosts.size()];
    if (std::ranges::count(piece.keepers, host) == 0) consider(host);
  }
  return hosts;
}

std::vector<Address> Sender::choose_route(const Piece& piece, const std::set<Address>& slow) {
  std::vector<Address> route = candidates(piece);
  if (!slow.empty() || !piece.attempts.empty()) {
    std::ranges::stable_sort(route, {}, [&](const Address& host) {
      const auto found = piece.attempts.find(host);
      const Attempt attempt = found == piece.attempts.end() ? Attempt{} : found->second;
      return std::tuple(attempt.relayed, slow.contains(host), attempt.sent);
    });
  }
  const size_t copies = piece.backlog && piece.attempts.empty() ? kQuorum : kCopies;
  route.resize(std::min(route.size(), copies - std::min(piece.receipts(), copies)));
  if (route.size() < kCopies || !piece.attempts.empty()) return route;
  // The last copy is seldom waited for, so a slow keeper gets its own while it keeps up. Its node
  // and its archiver then need not fetch it. One that is behind gets one now and then.
  for (const Address& host : piece.keepers) {
    if (!links_.up(host) || std::ranges::count(route, host) != 0) continue;
    Instant& tried_at = tried_at_[host];
    if (delays_.owing_for(host) > usual_.value() && env_.now() - tried_at < kReviewInterval)
      continue;
    tried_at = env_.now();
    route.back() = host;
    break;
  }
  return route;
}

// A host may answer promptly for what others pass on to it, and yet be cut off from the source or
// from them. Only the fate of the pieces that it was to pass on shows that.
void Sender::choose_relay(const Piece& piece, std::vector<Address>& route) const {
  const auto sound = [this](const Address& host) {
    const auto missed = missed_at_.find(host);
    return missed == missed_at_.end() || env_.now() - missed->second > kMostPatience;
  };
  if (const auto own = std::ranges::find_if(route, sound); own != route.end()) {
    std::rotate(route.begin(), own, own + 1);
  } else if (!route.empty()) {
    const std::vector<Address> others = candidates(piece);
    const auto other = std::ranges::find_if(others, sound);
    if (other == others.end()) return;
    route.pop_back();
    route.insert(route.begin(), *other);
  }
}

void Sender::send(Piece& piece, const std::set<Address>& slow) {
  std::vector<Address> route = choose_route(piece, slow);
  choose_relay(piece, route);
  const auto relay = std::ranges::find_if(
      route, [&](const Address& host) { return links_.backlog_bytes(host) < kMaxQueuedBytes; });
  if (relay == route.end()) return;
  std::rotate(route.begin(), relay, relay + 1);
  for (const Address& host : route) piece.attempts.try_emplace(host);
  ++piece.attempts[route.front()].relayed;
  delays_.asked(route.front(), piece.label.name.mark.sequence);
  links_.send(
      route.front(),
      Packet::of(Put{piece.label, {route.begin() + 1, route.end()}, piece.blocks, piece.backlog}));
  piece.route = std::move(route);
  piece.sent_at = env_.now();
}

void Sender::take(const Address& host, const Receipt& receipt) {
  receipt.signature != 0 ? delays_.answered(host, receipt.sequence) : delays_.failed(host);
  const auto cut = cuts_.find(receipt.sequence);
  if (cut == cuts_.end() || receipt.stripe >= cut->second.pieces.size()) return;
  Piece& piece = cut->second.pieces[receipt.stripe];
  // The others are not to blame for the time that the first took to pass it on.
  if (!piece.route.empty() && piece.route.front() == host && receipt.signature != 0) {
    for (const Address& other : piece.route) {
      delays_.asked(other, receipt.sequence);
      ++piece.attempts[other].sent;
    }
  }
  Attempt& attempt = piece.attempts[host];
  if (attempt.signature != 0) return;
  const bool was_stored = piece.stored();
  attempt.signature = receipt.signature;
  attempt.refused = receipt.signature == 0;
  if (was_stored) return;
  if (piece.stored()) {
    piece.hedge->finish();
    // A relay whose own sending is slow still answers promptly, and only the others look late.
    if (!piece.route.empty()) delays_.passed_on(piece.route.front(), env_.now() - piece.sent_at);
    leave_flight(piece);
  }
  if (piece.stored() || attempt.refused) on_change_();
}

void Sender::leave_flight(const Piece& piece) {
  unstored_bytes_ -= piece.blocks.size();
  --unstored_pieces_;
}

void Sender::on_link_change(const Address& host) {
  const bool up = links_.up(host);
  if (!up) delays_.failed(host);
  const std::set<Address> slow = delays_.slow(layout_.hosts);
  for (auto& [sequence, cut] : cuts_) {
    for (Piece& piece : cut.pieces) {
      const bool unsent = piece.route.size() + piece.receipts() < kQuorum;
      const bool lost = !piece.route.empty() && piece.route.front() == host;
      if (piece.stored()) continue;
      if (up ? unsent : lost) send(piece, slow);
      // The waits that grew while the host was away say nothing of it now.
      if (up) hedge(piece);
    }
  }
  on_change_();
}

Sender::Progress Sender::progress(uint64_t sequence) const {
  const auto cut = cuts_.find(sequence);
  if (cut == cuts_.end()) return Progress::kInline;
  const auto& pieces = cut->second.pieces;
  const auto waiting = std::ranges::find_if_not(pieces, &Piece::stored);
  if (waiting == pieces.end()) return Progress::kStored;
  const auto answering =
      static_cast<size_t>(std::ranges::count_if(candidates(*waiting), [this](const Address& host) {
        return delays_.silence(host) < Links::kAliveInterval;
      }));
  return waiting->receipts() + answering >= kQuorum ? Progress::kWaiting : Progress::kInline;
}

Manifest Sender::manifest(uint64_t sequence) const {
  const Cut& cut = cuts_.at(sequence);
  Manifest manifest{.phase = cut.phase};
  for (const Piece& piece : cut.pieces) {
    std::vector<Copy> copies;
    for (const auto& [host, attempt] : piece.attempts) {
      if (attempt.signature != 0 || std::ranges::count(piece.route, host) != 0) {
        copies.push_back({host, attempt.signature});
      }
    }
    std::ranges::stable_sort(copies, {}, [](const Copy& copy) { return copy.signature == 0; });
    copies.resize(std::min(copies.size(), kCopies));
    const Label& label = piece.label;
    manifest.pieces.push_back({label.name.hash, label.blocks, label.events, std::move(copies)});
  }
  return manifest;
}

void Sender::forget_through(uint64_t sequence) {
  for (; !cuts_.empty() && cuts_.begin()->first <= sequence; cuts_.erase(cuts_.begin())) {
    const Cut& cut = cuts_.begin()->second;
    bytes_ -= cut.bytes;
    for (const Piece& piece : cut.pieces) {
      if (!piece.stored()) leave_flight(piece);
    }
  }
}

std::string Sender::trouble() const {
  std::set<Address> awaited;
  for (const auto& [sequence, cut] : cuts_) {
    if (env_.now() - cut.offered_at < kReviewInterval || !awaited.empty()) break;
    for (const Piece& piece : cut.pieces) {
      for (const auto& [host, attempt] : piece.attempts) {
        if (!piece.stored() && attempt.signature == 0) awaited.insert(host);
      }
    }
  }
  if (awaited.empty()) return {};
  return fmt::format("Events are saved once two log nodes have them, and {} did not answer.",
                     fmt::join(awaited, ", "));
}

}  // namespace halvard::pieces
