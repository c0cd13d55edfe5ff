#include "serve/gateway/instrument_service.hpp"

#include "serve/gateway/health.hpp"
#include "serve/queries/queries.hpp"

namespace halvard::gateway {
namespace {

/// For recent windows: of all instruments together, and the least and most for one.
constexpr size_t kWindowBytes = size_t{2} << 30;
constexpr size_t kLeastWindowBytes = size_t{64} << 20;
constexpr size_t kMostWindowBytes = size_t{768} << 20;

/// What lives on the query engine's thread.
struct EngineThread {
  EngineThread(shell::RealEnv& side, const cluster::Cluster& cluster, const Instrument& instrument,
               bool own, std::function<void(EngineStatus)> on_status)
      : env(side),
        log(log::make_client(env, cluster.roster())),
        blobs(blobs::make_client(env, cluster.roster())),
        queries(env, *log, *blobs, instrument,
                {own, std::clamp(kWindowBytes / cluster.facility.instruments.size(),
                                 kLeastWindowBytes, kMostWindowBytes)},
                std::move(on_status)) {}

  shell::RealEnv& env;
  std::unique_ptr<log::Client> log;
  std::unique_ptr<blobs::Client> blobs;
  Queries queries;
};

}  // namespace

/// What lives on the live state's thread.
class InstrumentService::LiveThread {
 public:
  LiveThread(shell::RealEnv& env, const cluster::Cluster& cluster, Site& site,
             InstrumentService& service)
      : env_(env),
        cluster_(cluster),
        service_(service),
        log_(log::make_client(env, cluster.roster())),
        thread_(env, cluster, SideThread::Priority::kBackground,
                std::bind_front(&LiveThread::start_engine, this)),
        live_(env, *log_, service.instrument_, std::bind_front(&LiveThread::ask, this),
              std::bind_front(&LiveThread::diagnose, this)),
        sockets_(make_viewer_sockets(env, site, live_)) {
    live_.follow_orders(*log_, [this](const Orders& orders) {
      thread_.send([this, orders] { engine_thread_->queries.set_orders(orders); });
    });
  }

  Env& env() { return env_; }
  LiveState& live() { return live_; }
  ViewerSockets& sockets() { return *sockets_; }

 private:
  Work start_engine(shell::RealEnv& side) {
    const auto on_status = [this](EngineStatus status) {
      thread_.tell([this, status = std::move(status)]() mutable {
        std::string no_start = status.no_start;
        live_.set_status(std::move(status));
        const std::scoped_lock lock(service_.metrics_mutex_);
        service_.no_start_ = std::move(no_start);
        live_.add_metrics(service_.metrics_);
      });
    };
    const auto parts = std::make_shared<EngineThread>(side, cluster_, service_.instrument_,
                                                      service_.own_, on_status);
    engine_thread_ = parts.get();
    return parts;
  }

  Work ask(Question question, std::function<void(Answer)> done) {
    const auto start = [this, question = std::move(question)](auto finish) {
      return engine_thread_->queries.ask(question, std::move(finish));
    };
    return thread_.call<Answer>(start, std::move(done));
  }

  Work diagnose(std::function<void(cluster::Survey)> done) {
    const auto start = [this](auto finish) {
      return survey_frame_path(engine_thread_->env, *file_.current(), service_.instrument_.name,
                               std::move(finish));
    };
    return thread_.call<cluster::Survey>(start, std::move(done));
  }

  Env& env_;
  const cluster::Cluster& cluster_;
  cluster::ClusterFile file_{cluster_};
  InstrumentService& service_;
  std::unique_ptr<log::Client> log_;
  /// Only for the query engine's thread.
  EngineThread* engine_thread_ = nullptr;
  SideThread thread_;
  LiveState live_;
  std::unique_ptr<ViewerSockets> sockets_;
};

InstrumentService::InstrumentService(shell::RealEnv& env, const cluster::Cluster& cluster,
                                     Site& site, const Instrument& instrument, bool own)
    : instrument_(instrument),
      own_(own),
      thread_(
          env, cluster, SideThread::Priority::kLive,
          [this, &cluster, &site](shell::RealEnv& side) {
            const auto parts = std::make_shared<LiveThread>(side, cluster, site, *this);
            live_thread_ = parts.get();
            return parts;
          },
          instrument.name),
      requests_(env, cluster, instrument, std::bind_front(&InstrumentService::ask, this),
                std::bind_front(&InstrumentService::fetch_settings, this),
                std::bind_front(&InstrumentService::no_start, this)) {}

std::string InstrumentService::no_start() const {
  const std::scoped_lock lock(metrics_mutex_);
  return no_start_;
}

Report InstrumentService::report() const {
  const std::scoped_lock lock(metrics_mutex_);
  return {.name = instrument_.name, .metrics = metrics_};
}

void InstrumentService::admit(std::shared_ptr<Upgrade> upgrade) {
  thread_.send([this, upgrade = std::move(upgrade)] { live_thread_->sockets().admit(*upgrade); });
}

Work InstrumentService::serve(Task task, Respond respond) {
  const auto start = [this, task = std::move(task)](const Respond& finish) -> Work {
    try {
      return task(live_thread_->env(), live_thread_->live(), finish);
    } catch (const Refusal& refusal) {
      finish(error_response(refusal.status(), refusal.what()));
      return nullptr;
    }
  };
  return thread_.call<Response>(start, std::move(respond));
}

Work InstrumentService::overview(const Scope& scope, std::function<void(Json)> done) {
  const auto start = [this, scope](const auto& finish) {
    LiveState& live = live_thread_->live();
    const auto give = [&live, scope, finish](const std::string& doubt) {
      Json overview = live.overview(scope);
      overview["stale"] = !doubt.empty();
      finish(std::move(overview));
    };
    return live.confirm_runs(scope, give);
  };
  return thread_.call<Json>(start, std::move(done));
}

Work InstrumentService::fetch_settings(std::function<void(FetchedSettings)> done) {
  const auto start = [this](auto finish) {
    return live_thread_->live().fetch_settings(std::move(finish));
  };
  return thread_.call<FetchedSettings>(start, std::move(done));
}

Work InstrumentService::ask(Question question, std::function<void(Answer)> done) {
  const auto start = [this, question = std::move(question)](auto finish) {
    return live_thread_->live().ask(question, std::move(finish));
  };
  return thread_.call<Answer>(start, std::move(done));
}

}  // namespace halvard::gateway
