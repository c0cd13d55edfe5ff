#include "ops/supervisor/election_pace.hpp"

namespace halvard::cluster {
namespace {

constexpr size_t kMostFailures = 8;
/// The members go back to the usual timeout one after the other.
constexpr size_t kLeastCalmLooks = std::chrono::minutes(10) / ElectionPace::kLookEvery;
constexpr size_t kLooksApart = std::chrono::minutes(1) / ElectionPace::kLookEvery;

}  // namespace

bool ElectionPace::wants_change(const Look& look) {
  // A term follows a majority's pre-votes, so a member that is cut off begins none.
  if (look.voted && !look.any_has_leader) ++failures_;
  if (had_leader_ && look.any_has_leader) failures_ = 0;
  had_leader_ = look.any_has_leader;
  calm_looks_ = look.patient && look.all_have_leader ? calm_looks_ + 1 : 0;
  return look.patient ? calm_looks_ >= kLeastCalmLooks + member_ * kLooksApart
                      : failures_ >= kMostFailures;
}

}  // namespace halvard::cluster
