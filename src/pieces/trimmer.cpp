#include "pieces/trimmer.hpp"

#include <algorithm>

#include "base/planted.hpp"
#include "pieces/names.hpp"
#include "pieces/plan.hpp"
#include "pieces/timing.hpp"

namespace halvard::pieces {
namespace {

constexpr const char* kReleasesNote = "pieces/released";

}  // namespace

Trimmer::Trimmer(Env& env, const log::Roster& roster, store::Store& store, Journal& journal,
                 RestartCheck& restart)
    : env_(env),
      roster_(roster),
      store_(store),
      journal_(journal),
      restart_(restart),
      archivers_(env, {.on_message = [this](const Address& archiver, const Message& message) {
                   return dispatch(message,
                                   [&](const Releases& answer) { take(archiver, answer); });
                 }}) {
  if (const auto note = store.notes().find(kReleasesNote); note != store.notes().end()) {
    known_ = decode<decltype(known_)>(note->second).value_or(known_);
  }
  note_own_stripes();
  asking_ = env.after({}, [this] { ask(); });
}

void Trimmer::note_own_stripes() {
  for (const auto& [stream, layout] : roster_.layouts) {
    for (uint32_t stripe = 0; stripe < layout.stripes.size(); ++stripe) {
      if (std::ranges::count(layout.stripes[stripe].keepers, env_.address()) == 0) continue;
      known_[stripe_stream(stream, stripe)];
    }
  }
}

Releases Trimmer::known(const Releases& asked) const {
  Releases answer;
  for (const auto& [stripe, release] : asked.stripes) {
    if (const auto found = known_.find(stripe); found != known_.end())
      answer.stripes.insert(*found);
  }
  return answer;
}

void Trimmer::ask() {
  asking_ = env_.after(kReviewInterval, [this] { ask(); });
  if (std::exchange(unsaved_, false)) store_.set_note(kReleasesNote, encode(known_));
  std::map<std::string, Release> stripes = known_;
  for (const std::string& stripe : journal_.stripes()) stripes[stripe];
  for (const std::string& stripe : restart_.stripes()) stripes[stripe];
  std::map<Address, Releases> requests;
  for (const auto& [stripe, release] : stripes) {
    for (const Address& archiver : archivers_of(roster_, stripe)) {
      requests[archiver].stripes[stripe] = release;
    }
  }
  for (auto& [archiver, request] : requests) {
    request.full = store_.space() != store::Space::kPlenty;
    if (archivers_.backlog_bytes(archiver) == 0) archivers_.send(archiver, Packet::of(request));
  }
}

void Trimmer::take(const Address& archiver, const Releases& answer) {
  for (const auto& [stripe, release] : answer.stripes) {
    journal_.settle(std::string(listing_stream(stripe)), release.settled);
    journal_.release(stripe, planted(Bug::kUnlistedDropped) ? Mark::end_of(release.settled.life)
                                                            : release.through);
    if (const auto known = known_.find(stripe); known != known_.end()) {
      unsaved_ = unsaved_ || release.end > known->second.end;
      known->second.raise(release);
    }
    if (const auto progress = answer.progress.find(stripe); progress != answer.progress.end()) {
      restart_.hear_archiver(archiver, stripe, release.settled, progress->second);
    }
  }
}

void Trimmer::add_to(Report& report) const {
  report.metrics["pieces_held_stripes"] = static_cast<double>(
      std::ranges::count_if(store_.segments(), [this](const store::SegmentId& segment) {
        return is_stripe(segment.stream) && !store_.held(segment).empty();
      }));
}

}  // namespace halvard::pieces
