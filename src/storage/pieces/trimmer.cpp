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

void Trimmer::ask() {
  asking_ = env_.after(kReviewInterval, [this] { ask(); });
  remembered_.save();
  std::erase_if(leftovers_, [this](const auto& item) {
    return takes_pieces(roster_, listing_stream(item.first));
  });
  std::set<std::string> stripes = remembered_.own();
  for (const std::string& stripe : journal_.stripes()) stripes.insert(stripe);
  for (const std::string& stripe : restart_.stripes()) stripes.insert(stripe);
  std::erase_if(searches_, [&](const auto& item) { return !stripes.contains(item.first); });
  std::map<Address, Releases> requests;
  for (const std::string& stripe : stripes) {
    const auto known = remembered_.all().find(stripe);
    for (const auto& [archiver, called] : searches_[stripe].next_round(roster_, stripe)) {
      Releases& request = requests[archiver];
      request.stripes[stripe] = known == remembered_.all().end() ? Release() : known->second;
      if (called) request.calls.push_back(stripe);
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
      searches_[stripe].hear(progress->second.takers);
      secured_[stripe] = std::max(secured(stripe), progress->second.secured);
      restart_.hear_archiver(archiver, stripe, release.settled, progress->second);
      unbegun_.hear_archiver(stripe, release.settled.life, progress->second.records);
      if (!takes_pieces(roster_, listing_stream(stripe)))
        weigh_leftovers(stripe, release, progress->second.records);
    }
  }
}

Mark Trimmer::secured(const std::string& stripe) const {
  const auto found = secured_.find(stripe);
  return found == secured_.end() ? Mark() : found->second;
}

// A source that was cut short leaves pieces that no record lists. They stay, in case it returns.
void Trimmer::weigh_leftovers(const std::string& stripe, const Release& release, Offset records) {
  if (!log_) log_ = log::make_client(env_, roster_);
  const auto [found, is_new] = leftovers_.try_emplace(stripe);
  Leftovers& leftovers = found->second;
  if (is_new) {
    leftovers.survey = log_->survey(std::string(listing_stream(stripe)),
                                    [&leftovers](Offset bound) { leftovers.records = bound; });
  }
  if (records < leftovers.records) return;
  leftovers.survey.reset();
  leftovers.release.raise(release);
  leftovers.known = true;
}

bool Trimmer::needs_to_hold(const std::string& stripe) const {
  const auto found = leftovers_.find(stripe);
  if (found == leftovers_.end() || !found->second.known)
    return !archivers_of(roster_, stripe).empty();
  return found->second.release.through < found->second.release.settled;
}

void Trimmer::add_to(Report& report) const {
  const auto held = std::ranges::count_if(store_.segments(), [this](const auto& segment) {
    return is_stripe(segment.stream) && !store_.held(segment).empty() &&
           needs_to_hold(segment.stream);
  });
  report.metrics["pieces_held_stripes"] = static_cast<double>(held);
}

}  // namespace halvard::pieces
