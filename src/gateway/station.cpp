#include "gateway/station.hpp"

#include "gateway/studio.hpp"

namespace halvard::gateway {
namespace {

/// For recent windows: of all instruments together, and the least and most for one.
constexpr size_t kWindowBytes = size_t{2} << 30;
constexpr size_t kLeastWindowBytes = size_t{64} << 20;
constexpr size_t kMostWindowBytes = size_t{768} << 20;

}  // namespace

Station::Station(shell::RealEnv& env, const cluster::Cluster& cluster, log::Client& log,
                 Health& health, const Instrument& instrument)
    : thread_(
          env, cluster,
          [&](shell::RealEnv& side) { return start_studio(side, cluster.facility, instrument); }),
      stage_(env, log, instrument, std::bind_front(&Station::ask, this),
             std::bind_front(&Health::explain_stall, &health, instrument.name)),
      desk_(env, stage_, cluster.facility.addresses("ingest", instrument.name)) {}

SideThread::Handle Station::start_studio(shell::RealEnv& env, const cluster::Facility& facility,
                                         const Instrument& instrument) {
  struct Parts {
    std::unique_ptr<log::Client> log;
    std::unique_ptr<blobs::Client> blobs;
    std::optional<Studio> studio;
  };
  auto parts = std::make_shared<Parts>();
  parts->log = log::make_client(env, facility.roster());
  parts->blobs = blobs::make_client(env, facility.addresses("log"));
  const size_t window_bytes =
      std::clamp(kWindowBytes / facility.instruments.size(), kLeastWindowBytes, kMostWindowBytes);
  const auto on_standing = [this](Standing standing) {
    thread_.tell([this, standing = std::move(standing)]() mutable {
      stage_.set_standing(std::move(standing));
    });
  };
  studio_ = &parts->studio.emplace(env, *parts->log, *parts->blobs, instrument, window_bytes,
                                   on_standing);
  return parts;
}

SideThread::Handle Station::ask(Question question, std::function<void(Answer)> done) {
  const auto start = [this, question = std::move(question)](std::function<void(Answer)> finish) {
    return studio_->ask(question, std::move(finish));
  };
  return thread_.call<Answer>(start, std::move(done));
}

}  // namespace halvard::gateway
