#include "storage/archive/giver.hpp"

namespace halvard::archive {
namespace {

/// An heir may answer and yet be unable to fetch or to write.
constexpr Duration kHeirPatience = 15s;
constexpr Duration kShunnedFor = 300s;
/// What an heir has in common with another is judged by so many terms on either side.
constexpr uint64_t kNearTerms = 64;

}  // namespace

void Giver::advance(bool trusted) {
  const Partners& partners = stream_.partners;
  const Instant now = stream_.context.env.now();
  std::erase_if(shunned_, [now](const auto& one) { return one.second < now; });
  const log::Ranges closed = stream_.closed();
  const bool able = trusted && !closed.empty() && partners.has_listened() &&
                    !partners.succession().is_retired(partners.rank());
  if (!able) under_way_.reset();
  if (under_way_) follow_hand_over();
  mends_ = able && !heirs_for({}, 0, partners.rank()).empty();
  if (!mends_) return;
  const log::Ranges exposed = partners.exposed(log::in_both(stream_.files.held(), closed));
  // Evening out gives way to repair.
  if (exposed.empty() || (under_way_ && !log::in_both(under_way_->entries, exposed).empty()))
    return;
  // Each hand-over takes a second or two however small it is, as a term is once it has expired.
  uint64_t bytes = 0;
  Offset end;
  for (Offset next = exposed.front().begin;
       next != Offset::max() && bytes < stream_.context.chunk_bytes;
       next = log::next_held(exposed, end)) {
    end = partners.terms().around(next).end;
    bytes += stream_.files.bytes_in({next, end});
  }
  const log::Ranges first = log::in_both({{Offset{}, end}}, exposed);
  const std::vector<Heir> heirs = heirs_for(first, bytes, partners.rank());
  give({stream_.name, first, best_heir(heirs, bytes).address});
}

void Giver::give(HandOver order) {
  left_ = log::size_of(order.entries);
  moved_at_ = stream_.context.env.now();
  under_way_ = std::move(order);
}

void Giver::follow_hand_over() {
  const Instant now = stream_.context.env.now();
  const Holding* const word = stream_.partners.word_of(under_way_->heir);
  if (word == nullptr || word->unsound) return under_way_.reset();
  const log::Ranges wanted = log::in_both(under_way_->entries, stream_.files.held());
  const uint64_t left = log::size_of(log::without(wanted, word->held));
  if (std::exchange(left_, left) > left) moved_at_ = now;
  const bool stuck = now - moved_at_ > kHeirPatience;
  if (stuck) shunned_[under_way_->heir] = now + kShunnedFor;
  if (left == 0 || stuck) under_way_.reset();
}

std::vector<Heir> Giver::heirs_for(const log::Ranges& entries, uint64_t bytes,
                                   size_t partner) const {
  const Partners& partners = stream_.partners;
  const Succession& order = partners.succession();
  log::Ranges near;
  if (!entries.empty()) {
    const Offset middle = entries.front().begin;
    const uint64_t reach = kNearTerms * order.terms().entries();
    const Holding* const other = partners.word_of(order.address(partner));
    near = log::in_both({{middle - std::min(middle.value, reach), middle + reach}},
                        partner == partners.rank() ? stream_.files.held() : other->held);
  }
  const uint64_t entry_bytes = bytes / std::max<uint64_t>(log::size_of(entries), 1);
  std::vector<Heir> heirs;
  for (size_t rank = 0; rank < std::min(order.size(), log::kLikelyArchivers); ++rank) {
    const Holding* const word = partners.word_of(order.address(rank));
    if (word == nullptr || !order.is_heir(rank) || word->unsound || word->room != Room::kPlenty ||
        shunned_.contains(word->from) || !order.are_safest(rank, partner)) {
      continue;
    }
    heirs.push_back({word->from, word->fill,
                     entry_bytes * log::size_of(log::in_both(near, word->held)), word->inherits});
  }
  return heirs;
}

void Giver::add_parcels(const log::Ranges& entries, uint64_t bytes,
                        std::vector<Parcel>& parcels) const {
  const Partners& partners = stream_.partners;
  const Succession& order = partners.succession();
  const size_t own = partners.rank();
  const uint64_t term = order.terms().number_of(entries.front().begin);
  const auto comes_first = [&](size_t rank) {
    return order.precedence(rank, term) < order.precedence(own, term);
  };
  for (const auto& [partner, part] : partners.pairs_in(entries)) {
    const uint64_t part_bytes = bytes / log::size_of(entries) * log::size_of(part);
    const bool relieves = comes_first(partner);
    std::vector<Heir> heirs = heirs_for(part, part_bytes, relieves ? partner : own);
    std::erase_if(heirs,
                  [&](const Heir& heir) { return !comes_first(partners.word_rank(heir.address)); });
    parcels.push_back(
        {stream_.name, part, part_bytes, order.address(partner), relieves, std::move(heirs)});
  }
}

}  // namespace halvard::archive
