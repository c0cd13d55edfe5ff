#include "storage/log/landmark.hpp"

namespace halvard::log {

LandmarkCheck::LandmarkCheck(Client& log, std::string stream, Landmark landmark,
                             std::function<void(Finding)> on_finding)
    : log_(log),
      stream_(std::move(stream)),
      landmark_(landmark),
      on_finding_(std::move(on_finding)),
      survey_(log.survey(stream_, [this](Offset bound) {
        if (bound > landmark_.offset) return;
        read_at(bound);
        std::function{on_finding_}(Finding::kBeyondEnd);
      })) {
  read_at(landmark.offset);
}

void LandmarkCheck::read_at(Offset offset) {
  const auto on_gone = [this](const std::string& /*sentence*/) { conclude(Finding::kUnknown); };
  reader_ = log_.read({.stream = stream_, .from = offset, .on_gone = on_gone},
                      [this](const Delivery& entry) {
                        const bool same = Landmark::of(entry.offset, entry.head) == landmark_;
                        conclude(same ? Finding::kPresent : Finding::kAbsent);
                      });
}

void LandmarkCheck::conclude(Finding finding) {
  survey_.reset();
  reader_.reset();
  std::exchange(on_finding_, {})(finding);
}

}  // namespace halvard::log
