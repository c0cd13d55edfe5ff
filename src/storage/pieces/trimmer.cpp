#include "storage/pieces/trimmer.hpp"

#include <algorithm>

#include "base/planted.hpp"
#include "model/shares/stripe_names.hpp"
#include "runtime/durations.hpp"
#include "storage/pieces/plan.hpp"

namespace halvard::pieces {

Trimmer::Trimmer(Env& env, const log::Roster& roster, store::Store& store, Journal& journal,
                 RestartCheck& restart)
    : env_(env),
      roster_(roster),
      store_(store),
      journal_(journal),
      restart_(restart),
      remembered_(env, roster, store),
      unbegun_(env, roster, journal),
      archivers_(env, {.on_message = [this](const Address& archiver, const Message& message) {
                   return dispatch(message,
                                   [&](const Releases& answer) { take(archiver, answer); });
                 }}) {
  asking_ = env.after({}, [this] { ask(); });
}

Releases Trimmer::known(const Releases& asked) const {
  Releases answer;
  for (const auto& [stripe, release] : asked.stripes) {
    if (const auto found = remembered_.all().find(stripe); found != remembered_.all().end())
      answer.stripes.insert(*found);
  }
  return answer;
}

void Trimmer::ask() {
  asking_ = env_.after(kReviewInterval, [this] { ask(); });
  remembered_.save();
  std::map<std::string, Release> stripes = remembered_.all();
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
    remembered_.raise(stripe, release);
    if (const auto progress = answer.progress.find(stripe); progress != answer.progress.end()) {
      restart_.hear_archiver(archiver, stripe, release.settled, progress->second);
      unbegun_.hear_archiver(stripe, release.settled.life, progress->second.records);
    }
  }
}

void Trimmer::add_to(Report& report) const {
  report.metrics["pieces_held_stripes"] = static_cast<double>(
      std::ranges::count_if(store_.segments(), [this](const store::SegmentId& segment) {
        return is_stripe(segment.stream) && !store_.held(segment).empty();
      }));
  report.metrics["pieces_stranded_stripes"] = static_cast<double>(
      std::ranges::count_if(store_.segments(), [this](const store::SegmentId& segment) {
        return is_stripe(segment.stream) && !store_.held(segment).empty() &&
               archivers_of(roster_, segment.stream).empty();
      }));
}

}  // namespace halvard::pieces
