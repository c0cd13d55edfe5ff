#include "storage/pieces/sender.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "base/planted.hpp"
#include "compute/events/blocks.hpp"
#include "formats/log_slicing.hpp"
#include "runtime/durations.hpp"
#include "runtime/port.hpp"
#include "storage/pieces/spreading.hpp"

namespace halvard::pieces {
namespace {

/// What may be on its way to the hosts: for each stripe, and at least.
constexpr size_t kFlightBytesPerStripe = size_t{1} << 20;
constexpr size_t kLeastFlightBytes = size_t{4} << 20;
/// With more than so many on their way, the source has a backlog.
constexpr size_t kLivePiecesPerStripe = 4;
/// A host with this much queued for it is sent nothing more, since that cannot be taken back.
constexpr size_t kMaxQueuedBytes = size_t{16} << 20;
/// The budget holds a whole batch's pieces, and so many more.
constexpr size_t kSpareHedges = 8;
/// While a batch waits, as for an instrument that has left the facility file, its hosts may be
/// replaced one after another. That takes longer than this.
constexpr Duration kDoubtedReceiptsLast = 10s;
/// A relay that passes nothing on costs a wait this often.
constexpr Duration kRelaySuspectedFor = 30s;

}  // namespace

bool Sender::lacks_hosts(const Piece& piece) const {
  std::vector<racks::Site> hopes = ranking_.signers(piece.attempts);
  for (const auto& [host, attempt] : piece.attempts) {
    const bool sent = attempt.relayed > 0 || std::ranges::count(piece.route, host) != 0;
    if (sent && !attempt.answered()) hopes.push_back(ranking_.site(host));
  }
  return !ranking_.is_enough(hopes);
}

Address Sender::Piece::awaited_host() const {
  const auto first = std::ranges::find_if_not(
      route, [this](const Address& host) { return has_answered(attempts, host); });
  return first == route.end() ? Address() : *first;
}

void Sender::Piece::stop_awaiting(const Address& host) {
  const auto attempt = attempts.find(host);
  if (attempt == attempts.end()) return;
  // What a relay had yet to pass on is lost with it.
  if (relayed_by(host)) route.clear();
  if (attempt->second.answered()) return;
  attempt->second = {};
  std::erase(route, host);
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
                   .on_message = std::bind_front(&Sender::receive, this),
                   .on_change = [this](const Address& host) { on_link_change(host); }}) {
  set_layout(std::move(layout));
}

void Sender::set_layout(Layout layout) {
  if (layout == layout_) return;
  layout_ = std::move(layout);
  for (auto& [sequence, cut] : cuts_) cut.of_former_layout = true;
  ranking_.set_layout(layout_);
  for (const Address& host : layout_.hosts) links_.dial(host);
}

bool Sender::has_room() const {
  // A hot bank's few stripes take what its spare ones would have.
  const size_t live = cuts_.empty() ? 0 : kLivePiecesPerStripe * cuts_.rbegin()->second.bytes;
  const size_t flight = std::max({kLeastFlightBytes, width_ * kFlightBytesPerStripe,
                                  std::min(live, layout_.stripes.size() * kFlightBytesPerStripe)});
  return unstored_bytes_ < flight && unstored_pieces_ < width_ * window_.batches() &&
         bytes_ < kMaxUnsettledBytes / 4;
}

void Sender::offer(uint64_t sequence, const Bytes& blocks, size_t waiting) {
  const std::optional<events::BlockIndex> index = events::index_blocks(blocks.span());
  if (!index) return;
  const std::vector<PlannedPiece> planned =
      plan_pieces(layout_, blocks.size(), static_cast<uint32_t>(index->ends.size()), blocks_);
  if (planned.empty()) return;
  width_ = planned.size();
  unsent_ = sequence + 1;
  Cut& cut = cuts_[sequence];
  cut.phase = std::exchange(blocks_, blocks_ + index->ends.size());
  cut.bytes = blocks.size();
  cut.offered_at = env_.now();
  cut.waiting = waiting;
  bytes_ += cut.bytes;
  unstored_bytes_ += cut.bytes;
  unstored_pieces_ += width_;

  const bool backlog = backlog_.has_backlog(waiting, layout_.backlog_batches, env_.now());
  backlog_.note_ports(backlog && !env_.port().has_room(Urgency::kRest), waiting, env_.now());
  for (uint32_t stripe = 0; stripe < width_; ++stripe) {
    const auto& [begin, end, folding_host] = planned[stripe];
    Piece& piece = cut.pieces.emplace_back();
    piece.blocks = log::blocks_between(blocks, index->ends, begin, end);
    piece.label = {{stream_, {life_, sequence}, stripe, checksum(piece.blocks.span())},
                   end - begin,
                   events::index_blocks(piece.blocks.span()).value_or(events::BlockIndex{}).events};
    piece.folding_host = folding_host;
    piece.backlog = backlog;
    send(piece);
    hedge(piece);
  }
  if (window_.wants_echoes()) send_echoes_behind(cut);
  call_hosts_behind();
}

// They name no batch, since they say nothing of what a host owes.
void Sender::send_echoes_behind(const Cut& cut) {
  std::set<Address> hosts;
  for (const Piece& piece : cut.pieces) hosts.insert(piece.route.begin(), piece.route.end());
  for (const Address& host : hosts) links_.send(host, Packet::of(Echo{}));
  if (!hosts.empty()) window_.sent_echoes(hosts.size(), env_.now());
}

bool Sender::is_reachable(const Address& host) const {
  return links_.up(host) && links_.backlog_bytes(host) < kMaxQueuedBytes;
}

const Stripe& Sender::stripe_of(const Piece& piece) const {
  return layout_.stripes[piece.label.name.stripe % layout_.stripes.size()];
}

// The third keeper has no archive of the stripe, so the host that folds a piece takes its place.
std::vector<Address> Sender::keepers_of(const Piece& piece) const {
  std::vector<Address> keepers = stripe_of(piece).keepers;
  if (has_two_copies() && keepers.size() > kQuorum) keepers.resize(kQuorum);
  const Address& host = piece.folding_host;
  if (host.empty() || keepers.size() != kCopies || std::ranges::count(keepers, host) != 0)
    return keepers;
  const std::array others{ranking_.site(keepers[0]), ranking_.site(keepers[1])};
  if (racks::crowding(ranking_.site(host), others) <=
      racks::crowding(ranking_.site(keepers.back()), others))
    keepers.back() = host;
  return keepers;
}

bool Sender::takes_copies(const Address& host) const {
  return is_reachable(host) && !ranking_.is_behind(host);
}

// The bytes must reach those hosts anyway, and a fetch begins only once the record has come.
std::vector<Address> Sender::readers_beyond(const std::vector<Address>& route,
                                            const Piece& piece) const {
  const bool is_spread = !piece.folding_host.empty();
  std::vector<Address> hosts =
      is_spread ? std::vector{piece.folding_host} : stripe_of(piece).keepers;
  std::erase_if(hosts, [&](const Address& host) {
    return std::ranges::count(route, host) != 0 || !takes_copies(host) ||
           !(is_spread || folds_stripe(layout_, host, piece.label.name.stripe));
  });
  return hosts;
}

std::vector<Address> Sender::best_route(const Piece& piece) {
  return ranking_.route(piece.label.name.stripe, keepers_of(piece), piece.attempts,
                        [this](const Address& host) { return is_reachable(host); });
}

// The node and the archiver beside a keeper that is passed over each fetch the piece. So its port
// gets the bytes twice, and if that port made it slow, it would stay slow for good.
bool Sender::must_stay_with(const Address& keeper) const {
  if (!is_reachable(keeper) || refusing_.contains(keeper)) return false;
  const Duration silence = delays_.silence(keeper);
  return !env_.port().allows_remedy(silence) ||
         (backlog_.lacks_bandwidth(env_.now()) && silence < usual_.value());
}

// A keeper that is passed over still needs the piece, and its receipts show when it is quick again.
std::vector<Address> Sender::first_route(const Piece& piece) {
  std::vector<Address> route = best_route(piece);
  if (piece.backlog && route.size() > kQuorum) route.resize(kQuorum);
  if (!has_two_copies()) return route;
  std::vector<Address> keepers = keepers_of(piece);
  if (std::ranges::is_permutation(route, keepers)) return route;
  if (keepers.size() == kQuorum &&
      std::ranges::all_of(keepers, std::bind_front(&Sender::must_stay_with, this)))
    return keepers;
  for (const Address& keeper : keepers) {
    if (!piece.backlog && route.size() < kCopies && std::ranges::count(route, keeper) == 0 &&
        takes_copies(keeper))
      route.push_back(keeper);
  }
  return route;
}

bool Sender::is_relay_to_blame(const Piece& piece) const {
  return !has_two_copies() || piece.route.size() > kQuorum ||
         !has_answered(piece.attempts, piece.route.front());
}

Instant Sender::suspected_until(const Address& relay) const {
  const auto found = suspected_relays_.find(relay);
  return found == suspected_relays_.end() ? env_.now() : std::max(found->second, env_.now());
}

void Sender::send(Piece& piece) {
  std::vector<Address> route = piece.attempts.empty() ? first_route(piece) : best_route(piece);
  if (route.empty()) return;
  if (piece.attempts.empty() && route.size() > 1 &&
      suspected_until(route[0]) > suspected_until(route[1]))
    std::swap(route[0], route[1]);
  // The relay's port carries the piece twice, and which of its hosts does that costs nothing more.
  if (piece.attempts.empty() && unstored_pieces_ > width_ * kLivePiecesPerStripe &&
      !env_.port().has_room(route.front(), Urgency::kBacklog)) {
    const auto queue = [this](const Address& host) {
      return env_.port().queue(host) + delays_.silence(host);
    };
    std::iter_swap(route.begin(), std::ranges::min_element(route, {}, queue));
  }
  piece.readers.clear();
  if (!piece.backlog && piece.attempts.empty()) piece.readers = readers_beyond(route, piece);
  for (const Address& host : route) piece.attempts.try_emplace(host);
  ++piece.attempts[route.front()].relayed;
  delays_.asked(route.front(), piece.sequence());
  // Archivers take over what lies beside them, which frees the logs and passes no port.
  const bool needs_disks = piece.backlog && !backlog_.lacks_bandwidth(env_.now());
  links_.send(route.front(), Packet::of(Put{piece.label,
                                            {route.begin() + 1, route.end()},
                                            piece.blocks,
                                            needs_disks,
                                            piece.readers}));
  if (piece.first_route.empty()) piece.first_route = route;
  piece.route = std::move(route);
  piece.sent_at = env_.now();
}

void Sender::hedge(Piece& piece) {
  // With a backlog, the queue is the source's own or everyone's, and a duplicate only adds to it.
  const auto moved_since = [this, &piece](Instant since) {
    return unstored_pieces_ > width_ * kLivePiecesPerStripe && !piece.route.empty() &&
           relays_.moved_since(piece.route.front(), piece.sequence(), since);
  };
  const auto send_again = [this, &piece] {
    const Address awaited = piece.awaited_host();
    if (!piece.route.empty()) {
      const Address& relay = piece.route.front();
      // It may answer promptly, and yet pass nothing on. The piece will take about this long.
      if (is_relay_to_blame(piece)) delays_.passed_on(relay, 2 * (env_.now() - piece.sent_at));
      if (has_two_copies()) suspected_relays_[relay] = env_.now() + kRelaySuspectedFor;
      // The others are sent nothing from here, so a link that has died in silence would go
      // unnoticed.
      for (const Address& host : piece.route) {
        if (host == awaited && (host == relay || env_.port().has_room(relay))) {
          call(host);
        } else if (!has_answered(piece.attempts, host)) {
          links_.send(host, Packet::of(Greet{}));
        }
      }
    }
    if (!planted(Bug::kNoHedge)) {
      send(piece);
      send_round(awaited, piece);
    }
    on_change_();
  };
  const auto unattended = [this, &piece] { return lacks_hosts(piece); };
  piece.hedge.emplace(env_, usual_, budget_, Hedge::Work{moved_since, send_again, unattended});
}

// A host that has stopped would cost each of them a wait of its own, and the window the last one.
void Sender::send_round(const Address& host, const Piece& late) {
  if (delays_.silence(host) < usual_.value() / 2 || !env_.port().has_room(host) ||
      unstored_pieces_ > width_ * kLivePiecesPerStripe)
    return;
  for (auto& [sequence, cut] : cuts_) {
    for (Piece& piece : cut.pieces) {
      if (piece.stored || &piece == &late || piece.route != piece.first_route ||
          piece.awaited_host() != host || !budget_.spend(env_.now()))
        continue;
      send(piece);
      hedge(piece);
    }
  }
}

void Sender::call(const Address& host) {
  ranking_.doubt(host);
  links_.send(host, Packet::of(Echo{unsent_ - 1}));
}

// They are sent no pieces, so nothing else would show that they are well, or that a link is dead.
void Sender::call_hosts_behind() {
  if (env_.now() - called_at_ < kReviewInterval) return;
  called_at_ = env_.now();
  for (const Address& host : layout_.hosts) {
    if (ranking_.is_behind(host)) call(host);
  }
}

bool Sender::receive(const Address& host, const Message& message) {
  return dispatch(
      message, [&](const Receipt& receipt) { take(host, receipt); },
      [&](const NotPassedOn& missed) { take(host, missed); },
      [&](const Echo& echo) {
        if (echo.sequence == 0) return window_.hear_echo(env_.now());
        delays_.answered(host, echo.sequence);
        ranking_.trust(host);
      });
}

Sender::Piece* Sender::find(uint64_t sequence, uint32_t stripe) {
  const auto cut = cuts_.find(sequence);
  return cut == cuts_.end() || stripe >= cut->second.pieces.size() ? nullptr
                                                                   : &cut->second.pieces[stripe];
}

void Sender::take(const Address& host, const Receipt& receipt) {
  const bool refused = receipt.signature == 0;
  refused ? delays_.failed(host) : delays_.answered(host, receipt.sequence);
  if (refused) {
    refusing_.insert(host);
  } else {
    refusing_.erase(host);
  }
  Piece* const piece = find(receipt.sequence, receipt.stripe);
  if (piece == nullptr || piece->attempts[host].signature != 0) return;
  // The others are not to blame for the time that the relay took.
  if (piece->relayed_by(host) && !refused) {
    for (const Address& other : piece->route) {
      delays_.asked(other, receipt.sequence);
      piece->attempts[other].passed_to = true;
    }
    for (const Address& reader : piece->readers) delays_.asked(reader, receipt.sequence);
  }
  piece->attempts[host].signature = receipt.signature;
  piece->attempts[host].refused = refused;
  if (piece->stored) return;
  piece->stored = ranking_.is_enough(ranking_.signers(piece->attempts));
  if (piece->stored) {
    // A piece that a duplicate has saved does not say how long the usual one takes.
    const std::vector<Address>& first = piece->first_route;
    if (std::ranges::count(first, host) != 0 && has_answered(piece->attempts, first.front())) {
      piece->hedge->finish();
    }
    // Otherwise the pieces that one link has lost would go again only as time earns duplicates.
    if (piece->route != first && env_.now() - piece->sent_at < kLeastPatience) budget_.refund();
    piece->hedge.reset();
    // A relay whose own sending is slow still answers promptly.
    if (!piece->route.empty()) {
      if (is_relay_to_blame(*piece))
        delays_.passed_on(piece->route.front(), env_.now() - piece->sent_at);
      relays_.answered(piece->route.front(), receipt.sequence);
    }
    leave_flight(*piece);
    if (const Cut& cut = cuts_.at(receipt.sequence);
        std::ranges::all_of(cut.pieces, &Piece::stored)) {
      window_.observe(cut.offered_at, env_.now(), cut.waiting);
    }
  } else if (lacks_hosts(*piece)) {
    send(*piece);
  }
  if (piece->stored || refused) on_change_();
}

void Sender::take(const Address& relay, const NotPassedOn& missed) {
  // Enough for another keeper to relay in its place, and too little for it to lose its copies.
  delays_.passed_on(relay, usual_.value());
  Piece* const piece = find(missed.sequence, missed.stripe);
  if (piece == nullptr || !piece->relayed_by(relay)) return;
  std::erase_if(piece->route, [&](const Address& host) {
    return host != relay && std::ranges::count(missed.hosts, host) != 0;
  });
  if (lacks_hosts(*piece)) send(*piece);
}

void Sender::leave_flight(const Piece& piece) {
  unstored_bytes_ -= piece.blocks.size();
  --unstored_pieces_;
}

void Sender::on_link_change(const Address& host) {
  const bool up = links_.up(host);
  if (!up) delays_.failed(host);
  ranking_.trust(host);
  for (auto& [sequence, cut] : cuts_) {
    for (Piece& piece : cut.pieces) {
      cut.doubted = cut.doubted || (!up && has_answered(piece.attempts, host));
      if (piece.stored) continue;
      const bool lost_relay = !up && piece.relayed_by(host);
      if (!up) piece.stop_awaiting(host);
      if (lost_relay || lacks_hosts(piece)) send(piece);
      // The waits that grew while the host was away say nothing of it now.
      if (up) hedge(piece);
    }
  }
  on_change_();
}

Sender::Progress Sender::progress(uint64_t sequence) const {
  const auto cut = cuts_.find(sequence);
  if (cut == cuts_.end()) return Progress::kInline;
  if (cut->second.doubted && env_.now() - cut->second.offered_at > kDoubtedReceiptsLast)
    return Progress::kInline;
  const auto& pieces = cut->second.pieces;
  // Log nodes of one machine or rack count once as soon as the cluster has enough others.
  const auto is_outdated = [this](const Piece& piece) {
    return (piece.stored && !ranking_.is_enough(ranking_.signers(piece.attempts))) ||
           std::ranges::any_of(piece.attempts, [this](const auto& attempt) {
             return std::ranges::count(layout_.hosts, attempt.first) == 0;
           });
  };
  if (cut->second.of_former_layout && std::ranges::any_of(pieces, is_outdated))
    return Progress::kInline;
  const auto waiting = std::ranges::find_if_not(pieces, &Piece::stored);
  if (waiting == pieces.end()) return Progress::kStored;
  std::vector<racks::Site> hopes = ranking_.signers(waiting->attempts);
  for (const Address& host : layout_.hosts) {
    if (!has_answered(waiting->attempts, host) && links_.up(host) &&
        delays_.silence(host) < Links::kAliveInterval) {
      hopes.push_back(ranking_.site(host));
    }
    if (ranking_.is_enough(hopes)) return Progress::kWaiting;
  }
  return Progress::kInline;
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
    // One rack may have given more receipts than there is room for.
    const auto second = std::ranges::find_if(copies, [&](const Copy& copy) {
      return ranking_.is_enough(
          std::array{ranking_.site(copies.front().host), ranking_.site(copy.host)});
    });
    if (second != copies.end() && std::cmp_greater_equal(second - copies.begin(), kCopies)) {
      std::swap(copies[kCopies - 1], *second);
    }
    // Readers ask only those that the record names, and these may be given a late copy.
    for (const Address& keeper : stripe_of(piece).keepers) {
      if (has_two_copies() && std::ranges::count(copies, keeper, &Copy::host) == 0)
        copies.push_back({keeper});
    }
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
      if (!piece.stored) leave_flight(piece);
    }
  }
}

std::string Sender::trouble() const {
  std::set<Address> awaited;
  std::set<Address> refusing;
  for (const auto& [sequence, cut] : cuts_) {
    if (env_.now() - cut.offered_at < kReviewInterval || !awaited.empty() || !refusing.empty())
      break;
    for (const Piece& piece : cut.pieces) {
      for (const auto& [host, attempt] : piece.attempts) {
        if (!piece.stored && attempt.signature == 0)
          (attempt.refused ? refusing : awaited).insert(host);
      }
    }
  }
  std::vector<std::string> causes;
  if (!refusing.empty()) {
    causes.push_back(fmt::format("{} refused them, as for a full disk", fmt::join(refusing, ", ")));
  }
  if (!awaited.empty())
    causes.push_back(fmt::format("{} did not answer", fmt::join(awaited, ", ")));
  if (causes.empty()) return {};
  return fmt::format("Events are saved once two log nodes have them, and {}.",
                     fmt::join(causes, ", and "));
}

}  // namespace halvard::pieces
