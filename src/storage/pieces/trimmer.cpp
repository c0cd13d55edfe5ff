#include "storage/pieces/trimmer.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <set>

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
  size_t held = 0;
  size_t stranded = 0;
  std::set<std::string> instruments;
  for (const store::SegmentId& segment : store_.segments()) {
    if (!is_stripe(segment.stream) || store_.held(segment).empty()) continue;
    ++held;
    if (!archivers_of(roster_, segment.stream).empty()) continue;
    ++stranded;
    instruments.insert(segment.stream.substr(0, segment.stream.find('/')));
  }
  report.metrics["pieces_held_stripes"] = static_cast<double>(held);
  report.metrics["pieces_stranded_stripes"] = static_cast<double>(stranded);
  if (instruments.empty()) return;
  report.problems.push_back(fmt::format(
      "It holds the last events of {}, which has left the facility file. They may be in no "
      "archive, and a lost copy is not made again. Put the instrument back, stop its sources, and "
      "remove it a minute after the status is clean.",
      fmt::join(instruments, " and ")));
}

}  // namespace halvard::pieces
