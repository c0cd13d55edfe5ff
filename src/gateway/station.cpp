#include "gateway/station.hpp"

#include "gateway/health.hpp"
#include "gateway/studio.hpp"

namespace halvard::gateway {
namespace {

/// For recent windows: of all instruments together, and the least and most for one.
constexpr size_t kWindowBytes = size_t{2} << 30;
constexpr size_t kLeastWindowBytes = size_t{64} << 20;
constexpr size_t kMostWindowBytes = size_t{768} << 20;

/// What lives on the studio's thread.
struct Backstage {
  Backstage(shell::RealEnv& side, const cluster::Cluster& cluster, const Instrument& instrument,
            std::function<void(Standing)> on_standing)
      : env(side),
        log(log::make_client(env, cluster.roster())),
        blobs(blobs::make_client(env, cluster.facility.addresses("log"))),
        studio(env, *log, *blobs, instrument,
               std::clamp(kWindowBytes / cluster.facility.instruments.size(), kLeastWindowBytes,
                          kMostWindowBytes),
               std::move(on_standing)) {}

  shell::RealEnv& env;
  std::unique_ptr<log::Client> log;
  std::unique_ptr<blobs::Client> blobs;
  Studio studio;
};

}  // namespace

/// What lives on the stage's thread.
class Station::Resident {
 public:
  Resident(shell::RealEnv& env, const cluster::Cluster& cluster, Site& site, Station& station)
      : env_(env),
        cluster_(cluster),
        station_(station),
        log_(log::make_client(env, cluster.roster())),
        thread_(env, cluster, SideThread::Priority::kBackground,
                std::bind_front(&Resident::start_studio, this)),
        stage_(env, *log_, station.instrument_, std::bind_front(&Resident::ask, this),
               std::bind_front(&Resident::diagnose, this)),
        audience_(make_audience(env, site, stage_)) {
    stage_.follow_orders(*log_, [this](const Orders& orders) {
      thread_.send([this, orders] { backstage_->studio.set_orders(orders); });
    });
  }

  Env& env() { return env_; }
  Stage& stage() { return stage_; }
  Audience& audience() { return *audience_; }

 private:
  Work start_studio(shell::RealEnv& side) {
    const auto on_standing = [this](Standing standing) {
      thread_.tell([this, standing = std::move(standing)]() mutable {
        stage_.set_standing(std::move(standing));
        const std::scoped_lock lock(station_.metrics_mutex_);
        stage_.add_metrics(station_.metrics_);
      });
    };
    const auto backstage =
        std::make_shared<Backstage>(side, cluster_, station_.instrument_, on_standing);
    backstage_ = backstage.get();
    return backstage;
  }

  Work ask(Question question, std::function<void(Answer)> done) {
    const auto start = [this, question = std::move(question)](auto finish) {
      return backstage_->studio.ask(question, std::move(finish));
    };
    return thread_.call<Answer>(start, std::move(done));
  }

  Work diagnose(std::function<void(cluster::Survey)> done) {
    const auto start = [this](auto finish) {
      return survey_frame_path(backstage_->env, *file_.current(), station_.instrument_.name,
                               std::move(finish));
    };
    return thread_.call<cluster::Survey>(start, std::move(done));
  }

  Env& env_;
  const cluster::Cluster& cluster_;
  cluster::ClusterFile file_{cluster_};
  Station& station_;
  std::unique_ptr<log::Client> log_;
  /// Only for the studio's thread.
  Backstage* backstage_ = nullptr;
  SideThread thread_;
  Stage stage_;
  std::unique_ptr<Audience> audience_;
};

Station::Station(shell::RealEnv& env, const cluster::Cluster& cluster, Site& site,
                 const Instrument& instrument)
    : instrument_(instrument),
      thread_(
          env, cluster, SideThread::Priority::kLive,
          [this, &cluster, &site](shell::RealEnv& side) {
            const auto resident = std::make_shared<Resident>(side, cluster, site, *this);
            resident_ = resident.get();
            return resident;
          },
          instrument.name),
      desk_(env, cluster, instrument, std::bind_front(&Station::ask, this)) {}

Report Station::report() const {
  const std::scoped_lock lock(metrics_mutex_);
  return {.name = instrument_.name, .metrics = metrics_};
}

void Station::admit(std::shared_ptr<Upgrade> upgrade) {
  thread_.send([this, upgrade = std::move(upgrade)] { resident_->audience().admit(*upgrade); });
}

Work Station::serve(Task task, Respond respond) {
  const auto start = [this, task = std::move(task)](const Respond& finish) -> Work {
    try {
      return task(resident_->env(), resident_->stage(), finish);
    } catch (const Refusal& refusal) {
      finish(error_response(refusal.status(), refusal.what()));
      return nullptr;
    }
  };
  return thread_.call<Response>(start, std::move(respond));
}

Work Station::describe(Json (Stage::*aspect)(), std::function<void(Json)> done) {
  const auto start = [this, aspect](const auto& finish) {
    finish(std::invoke(aspect, resident_->stage()));
    return nullptr;
  };
  return thread_.call<Json>(start, std::move(done));
}

Work Station::ask(Question question, std::function<void(Answer)> done) {
  const auto start = [this, question = std::move(question)](auto finish) {
    return resident_->stage().ask(question, std::move(finish));
  };
  return thread_.call<Answer>(start, std::move(done));
}

}  // namespace halvard::gateway
