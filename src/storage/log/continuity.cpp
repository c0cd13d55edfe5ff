#include "storage/log/continuity.hpp"

#include "base/planted.hpp"
#include "storage/log/boots.hpp"

namespace halvard::log {
namespace {

constexpr Duration kEtcdRetryPause = 25ms;

}  // namespace

ContinuityCheck::ContinuityCheck(Env& env, std::vector<Address> nodes,
                                 std::map<std::string, Bytes> notes,
                                 std::function<void(Continuity)> done)
    : env_(env),
      nodes_(std::move(nodes)),
      testimony_{saved_views(notes), saved_boots(notes)},
      found_{.unproven = !testimony_.views.empty(), .notes = std::move(notes)},
      done_(std::move(done)) {
  for (const auto& [stream, view] : testimony_.views) unchecked_.push_back(stream);
  ask_after({});
}

std::string ContinuityCheck::trouble() const {
  if (std::string reason = refounding_ ? refounding_->trouble() : ""; !reason.empty())
    return reason;
  return "It waits for etcd, to learn whether its disk holds this cluster's history.";
}

void ContinuityCheck::ask_after(Duration pause) {
  step_ = env_.after(pause, [this] {
    if (!found_.contradiction.empty() || (unchecked_.empty() && founded_ && !refounding_)) {
      return finish();
    }
    if (unchecked_.empty()) {
      step_ = env_.meta().list(std::string(kChainPrefix), [this](const auto& chains) {
        chains ? on_listed(*chains) : ask_after(kEtcdRetryPause);
      });
      return;
    }
    step_ = env_.meta().get_latest(chain_key(unchecked_.front()),
                                   [this](const std::optional<MetaValue>& value) {
                                     value ? on_stored(*value) : ask_after(kEtcdRetryPause);
                                   });
  });
}

// Two nodes that know nothing of a stream would let a writer begin it afresh.
void ContinuityCheck::on_listed(const std::vector<MetaValue>& chains) {
  (refounding_ ? refounding_->is_over(chains) : !chains.empty()) ? finish() : refound();
}

void ContinuityCheck::refound() {
  if (!refounding_) refounding_.emplace(env_, nodes_, testimony_);
  refounding_->advance();
  ask_after(refounding_->pause());
}

void ContinuityCheck::finish() {
  std::exchange(done_, {})(std::move(found_));
}

void ContinuityCheck::on_stored(const MetaValue& stored) {
  founded_ = founded_ || stored.revision != 0;
  const std::string stream = unchecked_.front();
  const View& saved = testimony_.views.at(stream);
  const bool lacking = stored.revision == 0 && saved.chain.version != 0 &&
                       !(refounding_ && refounding_->disowns(stream));
  if (!lacking) {
    unchecked_.pop_front();
    compare(saved, stored);
  } else if (!refounding_ && lacking_++ < unchecked_.size()) {
    // The other streams come first, since they may show that this disk has no say.
    unchecked_.pop_front();
    unchecked_.push_back(stream);
    ask_after({});
  } else {
    refound();
  }
}

void ContinuityCheck::compare(View saved, const MetaValue& stored) {
  const std::optional<View> present = load_view(stored.value);
  if (!present || present->chain.segments.empty() ||
      present->chain.segments.front().epoch <= saved.chain.open_epoch()) {
    found_.unproven = false;
  }
  if (present && !planted(Bug::kTrustedForeignDisk)) {
    saved = without_forgotten_claim(std::move(saved), present->chain);
    found_.contradiction = contradiction(saved, present->chain);
    saved.merge(*present);
    found_.notes[chain_key(saved.chain.stream)] = store_view(saved);
  }
  ask_after({});
}

}  // namespace halvard::log
