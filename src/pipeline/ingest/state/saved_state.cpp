#include "pipeline/ingest/state/saved_state.hpp"

#include <utility>

namespace halvard::ingest {

Bytes encode_state(StreamState& state) {
  SessionState& session = state.session;
  std::vector<source::Refusal>& saved = session.settled.refusals;
  if (saved.size() <= 1) return encode(state);
  std::vector<source::Refusal> all = std::exchange(saved, {saved.back()});
  const uint64_t last = all.back().sequence;
  session.earlier_refusals.resize((last - all.front().sequence) / 8 + 1);
  for (const source::Refusal& refusal : all) {
    const uint64_t bit = last - refusal.sequence;
    session.earlier_refusals[bit / 8] |= static_cast<uint8_t>(1U << (bit % 8));
  }
  Bytes bytes = encode(state);
  session.earlier_refusals.clear();
  saved = std::move(all);
  return bytes;
}

void unpack_refusals(SessionState& session) {
  const std::vector<uint8_t> bits = std::exchange(session.earlier_refusals, {});
  std::vector<source::Refusal>& refusals = session.settled.refusals;
  if (bits.empty() || refusals.empty()) return;
  const source::Refusal last = std::exchange(refusals, {}).back();
  for (uint64_t bit = 8 * bits.size() - 1; bit > 0; --bit) {
    if ((bits[bit / 8] >> (bit % 8) & 1U) == 0) continue;
    refusals.push_back({last.sequence - bit,
                        "the ingest that refused it is gone, and it refused a later batch too"});
  }
  refusals.push_back(last);
}

}  // namespace halvard::ingest
