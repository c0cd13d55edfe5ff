#include "ops/cli/deletion_sender.hpp"

#include <nlohmann/json.hpp>
#include <set>

#include "base/error.hpp"
#include "base/levels.hpp"
#include "ops/cli/duties.hpp"
#include "ops/cli/failure_patience.hpp"
#include "ops/cli/note_order.hpp"
#include "ops/cli/user_name.hpp"
#include "serve/offline/ask_archivers.hpp"

namespace halvard::cli {

bool DeletionSender::an_archive_is_full() {
  return std::ranges::any_of(ask(roster_.archivers, {}),
                             [](const auto& reply) { return reply.second.full; });
}

std::vector<archive::Deletion> DeletionSender::with_standing(std::vector<archive::Deletion> orders,
                                                             const PulseRanges& pulses) {
  if (known_level() < kLevel4 || is_standing_) return orders;
  const Pulse past = session_.runs.frame_state().published;
  archive::Standing standing{.run = session_.options.run,
                             .past = past,
                             .abandons_backfills = session_.options.abandon_backfills};
  for (const auto& [begin, end] : pulses) add_range(standing.pulses, {begin, std::min(end, past)});
  archive::Deletion order{.by = user_name(), .standing = standing};
  session_.runs.anchor_of(past).tie(order);
  is_standing_ = order.landmark.has_value();
  if (is_standing_) orders.push_back(std::move(order));
  return orders;
}

void DeletionSender::carry_out(std::vector<archive::Deletion> deletions) {
  Replies before = ask(roster_.archivers, {});
  std::vector<Address> working;
  Duties duties;
  for (const auto& [archiver, reply] : before) {
    working.push_back(archiver);
    duties.add(archiver, reply);
  }
  require_a_taker_of_each(before, "answers", "nothing more was deleted");
  if (!std::exchange(in_history_, true)) {
    const char* const with_run = session_.options.lead_in ? "with its lead-in" : "";
    const archive::Deletion whole{
        .run = session_.options.run,
        .by = user_name(),
        .listing = {{session_.env.random() | 1,
                     session_.options.outside_runs ? "outside runs" : with_run}}};
    if (!note_order(session_.env,
                    session_.cluster.facility.addresses("ingest", session_.instrument.name),
                    whole)) {
      for (archive::Deletion& one : deletions) one.listing = whole.listing;
    }
  }

  for (archive::Deletion& one : deletions) one.given_at = session_.runs.frame_state().published;
  Replies done;
  for (FailurePatience patience(DeletionSession::kFailurePatience); !working.empty();
       session_.env.run_for(DeletionSession::kPoll)) {
    for (const auto& [archiver, newest] : ask(std::exchange(working, {}), deletions)) {
      const archive::DeleteReply reply = duties.add(archiver, newest);
      const uint64_t earlier = std::exchange(before[archiver], reply).freed_bytes;
      freed_mb_ +=
          static_cast<double>(reply.freed_bytes - std::min(reply.freed_bytes, earlier)) / 1e6;
      if (reply.done) {
        done[archiver] = reply;
      } else if (!patience.has_run_out(archiver, !reply.failure.empty(), session_.env.now())) {
        working.push_back(archiver);
      } else {
        fmt::print(stderr, "{} cannot do it yet: {}\n", archiver, reply.failure);
      }
    }
  }
  if (!done.empty() && has_record_) {
    session_.options.note(session_.cluster, catalogue::kDeletedNote, {{"by", user_name()}},
                          nullptr);
  }
  require_a_taker_of_each(done, "has done it", "give the order again");
  for (const Address& archiver : roster_.archivers) {
    if (!done.contains(archiver)) fmt::print(stderr, "{} will follow when it can\n", archiver);
  }
}

DeletionSender::Replies DeletionSender::ask(const std::vector<Address>& archivers,
                                            const std::vector<archive::Deletion>& deletions) {
  Replies replies;
  for (const auto& [archiver, body] : offline::ask_archivers(
           session_.env, archivers,
           Packet::of(archive::DeleteRequest{session_.instrument.name, deletions}))) {
    if (const auto reply = decode<archive::DeleteReply>(body)) replies[archiver] = *reply;
  }
  return replies;
}

void DeletionSender::require_a_taker_of_each(const Replies& replies, const char* deed,
                                             const std::string& outcome) const {
  std::set<std::string> taken;
  for (const auto& [archiver, reply] : replies)
    taken.insert(reply.taken.begin(), reply.taken.end());
  for (const auto& [stream, archivers] : roster_.keepers) {
    if (!stream.starts_with(session_.instrument.name + "/") || taken.contains(stream)) continue;
    throw Error("neither {} {} for {}, and no other archiver has taken it over yet; {}",
                fmt::join(std::span(archivers).first(log::kArchiveCopies), " nor "), deed, stream,
                outcome);
  }
}

}  // namespace halvard::cli
