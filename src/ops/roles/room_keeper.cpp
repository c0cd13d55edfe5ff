#include "ops/roles/room_keeper.hpp"

#include "pipeline/deletion/rules.hpp"
#include "pipeline/ingest/connections/yield.hpp"

namespace halvard::cluster {
namespace {

constexpr Duration kRoomPoll = 200ms;
constexpr Duration kIngestsPatience = 1s;

/// An ingest that lives and does not answer may have it.
bool is_away(const Survey& ingests, const std::string& source) {
  const auto has_it = [&](const Report& part) {
    return part.name == source && part.state != "absent";
  };
  return std::ranges::all_of(ingests.processes, [&](const Finding& ingest) {
    return ingest.answered ? std::ranges::none_of(ingest.report.parts, has_it)
                           : ingest.report.state == "dead";
  });
}

}  // namespace

RoomKeeper::RoomKeeper(shell::RealEnv& env, const Cluster& cluster, const Instrument& instrument,
                       const FrameState& state, RunId run)
    : env_(env), cluster_(cluster), instrument_(instrument), state_(state), run_(run) {
  look();
}

void RoomKeeper::look() {
  const std::optional<Pulse> end = deletion::awaited_end(state_, run_);
  if (end && (!progress_ || progress_->first != state_.complete_before()))
    progress_ = {state_.complete_before(), env_.now()};
  if (!end || env_.now() - progress_.value().second > ingest::kYieldLasts) {
    yielding_.clear();
    looking_ = env_.after(kRoomPoll, [this] { look(); });
    return;
  }
  asking_ingests_ =
      start_survey(env_, cluster_, cluster_.facility.processes("ingest", instrument_.name),
                   kIngestsPatience, std::bind_front(&RoomKeeper::decide, this, *end));
}

void RoomKeeper::decide(Pulse end, const Survey& ingests) {
  const auto awaited = deletion::sources_short_of(instrument_, state_, end);
  const bool is_in_vain =
      !awaited.empty() &&
      std::ranges::all_of(awaited, std::bind_front(is_away, std::cref(ingests)));
  is_in_vain ? yielding_.clear() : hold_back_from(end);
  looking_ = env_.after(kRoomPoll, [this] { look(); });
}

void RoomKeeper::hold_back_from(Pulse end) {
  for (const Address& address : cluster_.facility.addresses("ingest", instrument_.name)) {
    std::unique_ptr<Link>& link = yielding_[address];
    if (!link) {
      link = env_.dial(address);
      link->on_message = [](const Message& /*unexpected*/) {};
      link->on_close = [&link](const std::string& /*reason*/) { link.reset(); };
    }
    link->send(ingest::Yield{end});
  }
}

}  // namespace halvard::cluster
