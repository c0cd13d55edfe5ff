#include "pipeline/tree/gatherer.hpp"

#include "formats/log_slicing.hpp"
#include "storage/pieces/plan.hpp"

namespace halvard::tree {
namespace {

/// Frames are promised within this long of their windows' closing.
constexpr Duration kOverdueAfter = 250ms;
constexpr size_t kRememberedWindows = 1024;

}  // namespace

Gatherer::Gatherer(Context& context, const Subscribe& subscription, PeerGroup& peers,
                   const std::function<void(Delta)>& on_delta,
                   const std::function<void()>& on_working)
    : context_(context),
      share_count_(subscription.set.count),
      watermarks_(
          context, subscription.set.source, [this] { note_available(); },
          std::bind_front(&Gatherer::note_events, this)) {
  const log::Roster& roster = context.pieces.roster();
  const auto layout = roster.layouts.find(context.instrument.stream_of(subscription.set.source));
  const uint32_t copies = layout == roster.layouts.end() ? pieces::kCopies : layout->second.copies;
  const auto stripes =
      pieces::stripe_nodes(context.instrument, subscription.set.source, roster.logs.size(), copies);
  Subscribe from = subscription;
  from.told_from = from.set.shares.front() == Share{0} ? from.frontier.front() : Pulse::max();
  const auto pass_on = [this, on_delta](Delta delta) {
    const size_t own = delta.shares.size();
    for (RouteReader& route_reader : route_readers_) route_reader.tell(delta);
    if (delta.shares.size() > own) std::ranges::sort(delta.shares);
    on_delta(std::move(delta));
  };
  for (Route& route : routes(context.instrument, subscription.set, peers.level, stripes, copies)) {
    route_readers_.emplace_back(context.env, std::move(route), from, peers,
                                context.instrument.stand_in,
                                RouteReader::Events{pass_on, on_working});
  }
}

void Gatherer::note_available() {
  available_at_ = context_.env.now();
  closed_at_.try_emplace(available(), available_at_);
  if (closed_at_.size() > kRememberedWindows) closed_at_.erase(closed_at_.begin());
  for (RouteReader& route_reader : route_readers_)
    route_reader.set_available(available(), overdue());
}

void Gatherer::note_events(const Record& record) {
  const uint32_t width = log::width_of(record.listing.phase, share_count_);
  for (RouteReader& route_reader : route_readers_) route_reader.note_events(record.pulse, width);
}

Pulse Gatherer::overdue() const {
  const Instrument& instrument = context_.instrument;
  const auto windows = 1 + static_cast<uint64_t>((instrument.close_delay + kOverdueAfter) /
                                                 instrument.window_period());
  const Pulse newest = watermarks_.newest();
  return newest - std::min(newest.value, windows * instrument.window_pulses);
}

void Gatherer::set_paused(bool paused) {
  if (std::exchange(paused_, paused) == paused) return;
  for (RouteReader& route_reader : route_readers_) route_reader.set_paused(paused);
}

void Gatherer::skip_to(Pulse pulse) {
  for (RouteReader& route_reader : route_readers_) route_reader.skip_to(pulse);
}

Instant Gatherer::closed_at(Pulse end) const {
  const auto found = closed_at_.lower_bound(end);
  return found == closed_at_.end() ? context_.env.now() : found->second;
}

std::vector<Address> Gatherer::children_for(Share share) const {
  for (const RouteReader& route_reader : route_readers_) {
    const Route& route = route_reader.route();
    if (std::ranges::count(route.set.shares, share) == 0) continue;
    const std::optional<Address> other = route_reader.stand_in();
    return other ? std::vector{route.children.front(), *other}
                 : std::vector{route.children.front()};
  }
  return {};
}

void Gatherer::add_to(Report& report) const {
  double& stand_ins = report.metrics["stand_ins"];
  for (const RouteReader& route_reader : route_readers_) {
    const std::string& source = context_.instrument.sources[route_reader.route().set.source].name;
    const Address& home = route_reader.route().children.front();
    const auto other = route_reader.stand_in();
    if (other) ++stand_ins;
    if (route_reader.stalled_for() > kLongestWait) {
      report.problems.push_back(fmt::format(
          "{}'s part of {} is not arriving; it is being asked for again", home, source));
    } else if (other && route_reader.is_home_unwell()) {
      report.parts.push_back({home, kLateChild});
      report.problems.push_back(
          fmt::format("{} was late or is away; {} computes its part of {}", home, *other, source));
    }
  }
}

}  // namespace halvard::tree
