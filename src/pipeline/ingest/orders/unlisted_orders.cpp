#include "pipeline/ingest/orders/unlisted_orders.hpp"

#include "model/instrument/joining.hpp"

namespace halvard {
namespace {

constexpr Duration kRestAfterNote = 1s;

}  // namespace

Command note_of(const archive::Deletion& deletion) {
  const archive::Listing& listing = deletion.listing.value();
  return {.kind = Command::Kind::kNote,
          .id = listing.id,
          .by = deletion.by,
          .name = listing.detail,
          .run = deletion.run,
          .noted = deletion.stream.empty() ? "delete_events" : "write_off",
          .lasting = true};
}

UnlistedOrders::UnlistedOrders(Env& env, const Instrument& instrument)
    : env_(env), commands_(make_command_client(env, ingest_addresses(instrument))) {}

void UnlistedOrders::take(const std::vector<archive::Deletion>& deletions) {
  // One that has left the list has been folded, and is still to be sent.
  const std::set<uint64_t> listed = std::exchange(listed_, {});
  for (const archive::Deletion& one : deletions) {
    if (!one.listing) continue;
    if (listed.contains(one.listing->id)) {
      listed_.insert(one.listing->id);
    } else {
      unsent_[one.listing->id] = note_of(one);
    }
  }
  if (!step_.waiting()) send_next();
}

void UnlistedOrders::send_next() {
  if (unsent_.empty()) return;
  step_ = commands_->send(unsent_.begin()->second, [this](const CommandReply& reply) {
    if (!reply.in_doubt && reply.error != kForgottenCommand) {
      listed_.insert(reply.id);
      unsent_.erase(reply.id);
    }
    step_ = env_.after(kRestAfterNote, [this] { send_next(); });
  });
}

}  // namespace halvard
