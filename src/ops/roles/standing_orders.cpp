#include "ops/roles/standing_orders.hpp"

#include "pipeline/deletion/rules.hpp"
#include "storage/archive/messages.hpp"

namespace halvard::cluster {
namespace {

constexpr Duration kStandingRound = 1s;

}  // namespace

StandingOrders::StandingOrders(shell::RealEnv& env, const Cluster& cluster, log::Client& log,
                               const Instrument& instrument)
    : env_(env),
      cluster_(cluster),
      log_(log),
      instrument_(instrument),
      archivers_(env, [this](const Address& /*archiver*/, const Message& answer) {
        is_full_ = is_full_ ||
                   decode<archive::DeleteReply>(answer.body).value_or(archive::DeleteReply()).full;
      }) {}

void StandingOrders::take(const std::vector<archive::Deletion>& deletions) {
  open_.clear();
  std::ranges::copy_if(deletions, std::back_inserter(open_), [this](const archive::Deletion& one) {
    return one.standing && !over_.contains(one.key());
  });
  if (open_.empty() || frames_) return;
  blobs_ = blobs::make_client(env_, cluster_.roster());
  frames_.emplace(env_, log_, *blobs_, instrument_, Follower::Events(), /*with_bins=*/false);
  take_round();
}

void StandingOrders::take_round() {
  const FrameState& state = frames_.value().frame_state();
  std::erase_if(open_, [&](const archive::Deletion& one) {
    return !deletion::still_stands(one.standing.value(), state) && over_.insert(one.key()).second;
  });
  archive::DeleteRequest request{instrument_.name};
  std::set<RunId> runs;
  for (const archive::Deletion& one : open_) {
    if (const RunId run = one.standing.value().run; run != kNoRun) {
      runs.insert(run);
      room_keepers_.try_emplace(run, env_, cluster_, instrument_, state, run);
    }
    if (!is_full_) continue;
    std::ranges::copy(deletion::orders_due(instrument_, state, one),
                      std::back_inserter(request.deletions));
  }
  std::erase_if(room_keepers_,
                [&runs](const auto& keeper) { return !runs.contains(keeper.first); });
  is_full_ = false;
  if (open_.empty()) {
    frames_.reset();
    blobs_.reset();
  } else {
    for (const Address& archiver : cluster_.facility.addresses("archiver"))
      archivers_.ask(archiver, Packet::of(request));
    round_ = env_.after(kStandingRound, [this] { take_round(); });
  }
  archivers_.end_round();
}

}  // namespace halvard::cluster
