#include "storage/log/chain.hpp"

#include <algorithm>
#include <set>
#include <span>
#include <tuple>

namespace halvard::log {
namespace {

constexpr uint32_t kViewFormat = 1;

struct Envelope {
  uint32_t format = 0;
  uint64_t sum = 0;
  Bytes view;
  MSGPACK_DEFINE(format, sum, view)
};

Offset last_before(Offset end) {
  return end == Offset{} ? end : end - 1;
}

}  // namespace

uint64_t name_of(const Quorum& quorum) {
  return checksum(encode(quorum).span()) | 1;
}

bool Chain::newer_than(const Chain& other) const {
  return std::tie(claimed, version) > std::tie(other.claimed, other.version);
}

bool Chain::lists(const Address& node) const {
  return std::ranges::any_of(quorums, [&](const Quorum& quorum) {
    return std::ranges::count(quorum, node, &Member::address) != 0;
  });
}

std::vector<Address> Chain::nodes() const {
  std::set<Address> named;
  for (const Segment& segment : segments) named.insert(segment.nodes.begin(), segment.nodes.end());
  for (const Quorum& quorum : quorums) {
    for (const Member& member : quorum) named.insert(member.address);
  }
  return {named.begin(), named.end()};
}

const Segment* Chain::segment_at(Offset offset) const {
  const auto after = std::ranges::upper_bound(segments, offset, {}, &Segment::begin);
  return after == segments.begin() ? nullptr : &*std::prev(after);
}

Offset Chain::end_of(const Segment& segment) const {
  return &segment == &segments.back() ? Offset::max() : std::next(&segment)->begin;
}

void Chain::extend(Segment next) {
  if (!segments.empty() && segments.back().begin >= next.begin) {
    next.begin = segments.back().begin;
    segments.pop_back();
  }
  const bool continues = !segments.empty() && segments.back().epoch == next.epoch &&
                         segments.back().nodes == next.nodes;
  if (!continues) segments.push_back(std::move(next));
}

void Chain::set_archived(Offset end) {
  archived = std::max(archived, end);
  settled = std::max(settled, archived);
  const Segment* const first = segment_at(last_before(archived));
  if (first == nullptr) return;
  const auto kept = segments.begin() + (first - segments.data());
  for (const Segment& dropped : std::span(segments.begin(), kept)) {
    if (!past.empty() && past.back().epoch == dropped.epoch) continue;
    if (past.size() >= kPastTerms) past.erase(past.begin());
    past.push_back({.epoch = dropped.epoch, .begin = dropped.begin, .writer = dropped.writer});
  }
  segments.erase(segments.begin(), kept);
}

Offset View::kept_from() const {
  return last_before(std::max(archived, chain.archived));
}

bool View::merge(const View& other) {
  const auto out_of_order = [](const Segment& a, const Segment& b) { return a.begin >= b.begin; };
  if (std::ranges::adjacent_find(other.chain.segments, out_of_order) != other.chain.segments.end())
    return false;
  const bool newer = other.chain.newer_than(chain);
  if (newer) chain = other.chain;
  committed = std::max({committed, other.committed, chain.settled});
  archived = std::max({archived, other.archived, chain.archived});
  return newer;
}

std::string chain_key(std::string_view stream) {
  return std::string(kChainPrefix).append(stream);
}

Bytes store_view(const View& view) {
  const Bytes encoded = encode(view);
  return encode(Envelope{kViewFormat, checksum(encoded.span()), encoded});
}

std::optional<View> load_view(const Bytes& stored) {
  const std::optional<Envelope> envelope = decode<Envelope>(stored);
  if (!envelope || envelope->format != kViewFormat ||
      envelope->sum != checksum(envelope->view.span())) {
    return std::nullopt;
  }
  return decode<View>(envelope->view);
}

std::map<std::string, View> saved_views(const std::map<std::string, Bytes>& notes) {
  std::map<std::string, View> views;
  for (const auto& [key, value] : notes) {
    if (!key.starts_with(kChainPrefix)) continue;
    if (const std::optional<View> view = load_view(value)) views[view->chain.stream] = *view;
  }
  return views;
}

}  // namespace halvard::log
