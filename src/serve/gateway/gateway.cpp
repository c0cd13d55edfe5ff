#include "serve/gateway/gateway.hpp"

#include <array>

#include "base/levels.hpp"
#include "cluster/access/cluster_file.hpp"
#include "cluster/access/gateway_urls.hpp"
#include "cluster/facility/gateway_order.hpp"
#include "model/instrument/revision.hpp"
#include "model/instrument/spelling.hpp"
#include "serve/api/describe.hpp"
#include "serve/api/description.hpp"
#include "serve/gateway/health.hpp"
#include "serve/gateway/instrument_service.hpp"
#include "serve/http/page.hpp"
#include "serve/http/poll.hpp"
#include "serve/http/server.hpp"
#include "serve/sign_on/sign_on.hpp"

namespace halvard::gateway {
namespace {

constexpr Duration kFollowingPause = 250ms;

/// In the order of `Right`.
constexpr std::array kRightNames{"watch", "steer", "send", "administer"};

/// The state says why the log is stuck, and the description is needed to show that. So those two
/// are given though the log cannot confirm them, unless the request says otherwise.
bool accepts_stale(const Request& request) {
  return value_as<bool>(query_as_json(request, {}).value("stale", Json(true)), "stale");
}

Work give_state(Env& /*env*/, LiveState& live, const Request& request, const Respond& respond) {
  const auto give = [&live, respond, scope = request.scope,
                     stale = accepts_stale(request)](const std::string& doubt) {
    if (!doubt.empty() && !stale) return respond(error_response(Status::kUnavailable, doubt));
    Json state = live.state(scope);
    state["stale"] = !doubt.empty();
    respond(json_response(state));
  };
  return live.confirm_runs(request.scope, give);
}

Work give_revision(Env& /*env*/, LiveState& live, const Request& /*request*/,
                   const Respond& respond) {
  const auto give = [&live, respond](const std::string& doubt) {
    respond(doubt.empty() ? json_response(describe(live.settings().revision))
                          : error_response(Status::kUnavailable, doubt));
  };
  return live.confirm(false, give, LiveState::Awaited::kOrders);
}

Scope scope_of(const shell::Principal& principal) {
  return principal.proposals.empty() ? Scope::everything() : Scope(principal.proposals);
}

class Gateway final : public Role, Site {
 public:
  Gateway(shell::RealEnv& env, const cluster::Cluster& cluster, uint32_t index,
          WriteCanSas write_cansas)
      : env_(env),
        write_cansas_(std::move(write_cansas)),
        file_(cluster),
        access_(env.access()),
        exposed_(cluster.exposed()),
        health_(env, cluster),
        page_(page_directories()) {
    const cluster::Process self = cluster.facility.processes("gateway").at(index);
    name_ = self.name();
    if (const auto& settings = cluster.facility.sign_on) {
      sign_on_.emplace(env, *settings, cluster.data / "sign-on" / name_,
                       [this] { page_.set_provider(sign_on_->origins()); });
      page_.set_provider(sign_on_->origins());
    }
    for (const Instrument& instrument : cluster.facility.instruments) {
      const bool own = cluster::is_own_gateway(cluster.facility, instrument, index);
      services_.push_back(std::make_unique<InstrumentService>(
          env, cluster, static_cast<Site&>(*this), instrument, own));
    }
    server_ = make_server(env, cluster.web_route(self), exposed_, SiteCheck(cluster.gateway_urls()),
                          *this);
    follow_gateways();
  }

  Report report() const override {
    Report report{.name = name_,
                  .metrics = {{"gateway_connections", traffic.connections.load()},
                              {"gateway_viewers", traffic.viewers.load()},
                              {"gateway_requests_total", traffic.requests.load()},
                              {"gateway_refused_total", traffic.refused.load()},
                              {"sent_to_viewer_bytes_total", traffic.sent_bytes.load()}}};
    for (const auto& service : services_) report.parts.push_back(service->report());
    if (access_.suspends_any())
      report.problems.push_back(fmt::format("Its {}.", shell::kSuspendedTokens));
    if (std::string problem = sign_on_ ? sign_on_->problem() : ""; !problem.empty())
      report.problems.push_back(std::move(problem));
    return report;
  }

 private:
  /// So that it need not restart when another moves.
  void follow_gateways() {
    following_ = env_.after(kFollowingPause, [this] { follow_gateways(); });
    const std::shared_ptr<const cluster::Cluster> now = file_.current();
    if (std::exchange(cluster_, now) == now) return;
    std::vector<std::string> urls = now->gateway_urls();
    std::ranges::copy(now->facility.gateway_aliases, std::back_inserter(urls));
    page_.set_gateways(urls);
    server_->set_check(SiteCheck(urls));
  }

  /// A caller who came by an alias may neither reach nor trust the gateways' own addresses.
  std::vector<std::string> as_known_to(const Request& request,
                                       std::vector<std::string> urls) const {
    const cluster::Facility& facility = cluster_->facility;
    if (std::ranges::count(alias_names(facility), request.host) > 0)
      return facility.gateway_aliases;
    return urls;
  }

  static void require_level_for_proposals() {
    if (known_level() < kLevel4)
      throw Refusal(Status::kUnavailable, "a token with proposals needs format level {}", kLevel4);
  }

  /// The cluster's own user can read all its files, and so may watch without a token.
  shell::Principal identify(const Caller& caller) const {
    const std::string& token = caller.token;
    if (token.empty() && caller.own_user) return {.grants = {{Right::kWatch, "*"}}};
    if (auto principal = access_.check(token)) {
      if (!principal->proposals.empty()) require_level_for_proposals();
      return *principal;
    }
    if (sign_on_ && SignOn::looks_signed(token)) {
      require_level_for_proposals();
      return sign_on_->check(token);
    }
    if (access_.has_expired(token)) throw Refusal(Status::kUnauthorised, "the token has expired");
    if (access_.is_suspended(token))
      throw Refusal(Status::kUnavailable, "{}", shell::kSuspendedTokens);
    if (!token.empty() && !access_.is_current() && !access_.is_revoked(token)) {
      throw Refusal(Status::kUnavailable,
                    "this gateway does not know the token, and cannot ask etcd whether it is new");
    }
    throw Refusal(Status::kUnauthorised, "{}",
                  token.empty() ? "a token is needed" : "the token is wrong or has been revoked");
  }

  /// Nothing unless the token is valid.
  std::optional<shell::Principal> holder_of(const std::string& token) const try {
    return sign_on_ && SignOn::looks_signed(token) ? identify({token}) : access_.check(token);
  } catch (const Refusal&) {
    return std::nullopt;
  }

  bool is_valid(const std::string& token) override { return holder_of(token).has_value(); }

  size_t body_limit(std::string_view target, const std::string& token) override {
    const std::optional<shell::Principal> principal = holder_of(token);
    const auto steers = [&](const auto& service) {
      return principal->may(Right::kSteer, service->instrument().name);
    };
    if (!principal || std::ranges::none_of(services_, steers)) return kMaxBodyBytes;
    if (target.find("/publications/") != std::string_view::npos) return kMaxResultBodyBytes;
    const bool has_tables = target.ends_with("/description/changes") ||
                            target.find("/reductions/") != std::string_view::npos;
    return has_tables ? kMaxTableBodyBytes : kMaxCommandBodyBytes;
  }

  Scope require(Right right, const Caller& caller, const Instrument& instrument) override {
    const std::string& token = caller.token;
    const shell::Principal principal = identify(caller);
    if (right != Right::kWatch && !token.empty() && !access_.has_asked()) {
      throw Refusal(Status::kUnavailable, "this gateway has yet to learn which tokens are revoked");
    }
    if (principal.may(right, instrument.name)) return scope_of(principal);
    const char* wanted = kRightNames.at(static_cast<size_t>(right));
    if (token.empty()) {
      throw Refusal(Status::kUnauthorised, "a token is needed to {} {}", wanted, instrument.name);
    }
    throw Refusal(Status::kForbidden, "{}'s token does not have the right to {} {}", principal.name,
                  wanted, instrument.name);
  }

  InstrumentService& service_for(const Request& request) {
    const std::vector<std::string>& path = request.path;
    if (path.size() < 3 || path[0] != "api" || path[1] != "instruments") throw not_found(request);
    std::vector<std::string_view> names;
    for (const auto& service : services_) {
      names.emplace_back(service->instrument().name);
      if (names.back() == path[2]) return *service;
    }
    const std::string name = path[2].substr(0, kMaxNameLength);
    throw Refusal(Status::kNotFound, "there is no instrument '{}'{}", name,
                  exposed_ ? "" : "; " + suggest(name, names));
  }

  static Refusal only_for_staff() {
    return {Status::kForbidden, "this needs a token that is not limited to proposals"};
  }

  static Refusal not_found(const Request& request) {
    return {Status::kNotFound, "there is no /{:.200}",
            fmt::to_string(fmt::join(request.path, "/"))};
  }

  std::function<void(std::shared_ptr<Upgrade>)> admitter_for(const Request& request) override {
    if (request.path.size() != 4 || request.path[3] != "live") throw not_found(request);
    return std::bind_front(&InstrumentService::admit, &service_for(request));
  }

  /// An address under `/api/instruments/NAME`.
  struct Route {
    std::string_view name;
    /// Whether one more part follows the name.
    bool has_argument = false;
    std::string_view method = "GET";
    Right right = Right::kWatch;
    /// Whether `answer` keeps to the request's scope, or tells nothing of runs. If not, a token
    /// with proposals is refused.
    bool keeps_to_scope = false;
    Work (*answer)(Gateway&, InstrumentService&, const Request&, Respond) = nullptr;
  };

  template <auto Method>
  static Work by_requests(Gateway& /*self*/, InstrumentService& service, const Request& request,
                          Respond respond) {
    return std::invoke(Method, service.requests(), request, std::move(respond));
  }

  template <auto Task>
  static Work by_live_state(Gateway& /*self*/, InstrumentService& service, const Request& request,
                            Respond respond) {
    const auto task = [request](Env& env, LiveState& live, const Respond& finish) {
      return Task(env, live, request, finish);
    };
    return service.serve(task, std::move(respond));
  }

  template <auto Method>
  static Work by_gateway(Gateway& self, InstrumentService& service, const Request& request,
                         Respond respond) {
    return std::invoke(Method, self, service, request, std::move(respond));
  }

  /// Null if the instrument has no such address.
  static const Route* route_for(const std::vector<std::string>& path) {
    static constexpr std::array kRoutes{
        Route{.name = "", .keeps_to_scope = true, .answer = by_gateway<&Gateway::description>},
        Route{.name = "health", .keeps_to_scope = true, .answer = by_gateway<&Gateway::health>},
        Route{.name = "state", .keeps_to_scope = true, .answer = by_live_state<give_state>},
        Route{
            .name = "description", .keeps_to_scope = true, .answer = by_live_state<give_revision>},
        Route{.name = "description",
              .has_argument = true,
              .method = "POST",
              .right = Right::kSteer,
              .keeps_to_scope = true,
              .answer = by_gateway<&Gateway::change_description>},
        Route{.name = "files",
              .has_argument = true,
              .keeps_to_scope = true,
              .answer = by_requests<&InstrumentRequests::file>},
        Route{.name = "frames", .keeps_to_scope = true, .answer = by_live_state<poll_frames>},
        Route{.name = "runs",
              .keeps_to_scope = true,
              .answer = by_requests<&InstrumentRequests::runs>},
        Route{.name = "runs",
              .has_argument = true,
              .keeps_to_scope = true,
              .answer = by_requests<&InstrumentRequests::run>},
        Route{.name = "histograms",
              .has_argument = true,
              .keeps_to_scope = true,
              .answer = by_requests<&InstrumentRequests::picture>},
        Route{.name = "curves",
              .has_argument = true,
              .keeps_to_scope = true,
              .answer = by_gateway<&Gateway::curve>},
        Route{.name = "logs",
              .keeps_to_scope = true,
              .answer = by_requests<&InstrumentRequests::logs>},
        Route{.name = "orders",
              .keeps_to_scope = true,
              .answer = by_requests<&InstrumentRequests::orders>},
        Route{.name = "readings",
              .keeps_to_scope = true,
              .answer = by_requests<&InstrumentRequests::readings>},
        Route{.name = "ticket",
              .right = Right::kSteer,
              .keeps_to_scope = true,
              .answer = by_requests<&InstrumentRequests::ticket>},
        Route{.name = "reductions",
              .has_argument = true,
              .method = "POST",
              .right = Right::kSteer,
              .keeps_to_scope = true,
              .answer = by_gateway<&Gateway::reduction>},
        Route{.name = "results",
              .has_argument = true,
              .keeps_to_scope = true,
              .answer = by_requests<&InstrumentRequests::results>},
        Route{.name = "publications",
              .has_argument = true,
              .method = "POST",
              .right = Right::kSteer,
              .keeps_to_scope = true,
              .answer = by_gateway<&Gateway::publication>},
        Route{.name = "openings",
              .has_argument = true,
              .method = "POST",
              .right = Right::kSteer,
              .answer = by_requests<&InstrumentRequests::opening>},
        Route{.name = "commands",
              .method = "POST",
              .right = Right::kSteer,
              .keeps_to_scope = true,
              .answer = by_gateway<&Gateway::command>}};
    const std::string name = path.size() > 3 ? path[3] : "";
    const auto* found = std::ranges::find_if(kRoutes, [&](const Route& route) {
      return route.name == name && (route.has_argument ? path.size() == 5 : path.size() <= 4);
    });
    return found == kRoutes.end() ? nullptr : found;
  }

  Work handle(const Request& request, Respond respond) override {
    const std::vector<std::string>& path = request.path;
    const bool of_api = !path.empty() && path[0] == "api";
    const Route* route = of_api ? route_for(path) : nullptr;
    const std::string_view method = route != nullptr ? route->method : "GET";
    if ((request.method == "HEAD" ? "GET" : request.method) != method) {
      throw Refusal(Status::kWrongMethod, "this address takes only {}", method);
    }
    if (path.size() == 1 && path[0] == "metrics") return metrics(request, std::move(respond));
    if (!of_api) {
      respond(page_.serve(path));
      return nullptr;
    }
    if (path.size() == 2 && path[1] == "cluster") {
      return overview(request, respond);
    }
    if (path.size() == 2 && path[1] == "sign-on") {
      if (sign_on_) require_level_for_proposals();
      respond(json_response({{"provider", sign_on_ ? sign_on_->describe() : Json()}}));
      return nullptr;
    }
    InstrumentService& service = service_for(request);
    Request known = request;
    known.scope = require(route != nullptr ? route->right : Right::kWatch, request.caller,
                          service.instrument());
    known.user = identify(request.caller).name;
    if (route == nullptr) throw not_found(request);
    if (known.scope.is_limited() && !route->keeps_to_scope) throw only_for_staff();
    return route->answer(*this, service, known, std::move(respond));
  }

  MayWatch watching_of(const Request& request) const {
    return std::bind_front(&shell::Principal::may, identify(request.caller), Right::kWatch);
  }

  Work health(InstrumentService& service, const Request& request, const Respond& respond) {
    return health_.describe(service.instrument().name, watching_of(request),
                            request.scope.is_limited(),
                            [respond](const Bytes& json) { respond({.body = {json}}); });
  }

  Work description(InstrumentService& service, const Request& request, const Respond& respond) {
    const Instrument& instrument = service.instrument();
    const shell::Principal principal = identify(request.caller);
    Json json;
    json["gateways"] = as_known_to(request, cluster::gateway_urls_for(*cluster_, instrument));
    Json& rights = json["rights"] = Json::array();
    for (size_t right = 0; right < kRightNames.size(); ++right) {
      if (principal.may(static_cast<Right>(right), instrument.name)) {
        rights.push_back(kRightNames.at(right));
      }
    }
    json["may_describe"] = principal.may_describe(instrument.name);
    json["proposals"] = request.scope.is_limited() ? Json(request.scope.proposals()) : Json();
    const auto task = [json, stale = accepts_stale(request)](Env& /*env*/, LiveState& live,
                                                             const Respond& finish) -> Work {
      const auto give = [json, &live, finish](const std::string& doubt) {
        if (!doubt.empty()) return finish(error_response(Status::kUnavailable, doubt));
        Json whole = describe(live.instrument(), live.settings().revision);
        whole.update(json);
        finish(json_response(whole));
      };
      return live.confirm(stale, give, LiveState::Awaited::kOrders);
    };
    return service.serve(task, respond);
  }

  Work change_description(InstrumentService& service, const Request& request, Respond respond) {
    if (request.path.back() != "changes") throw not_found(request);
    return command(service, request, std::move(respond));
  }

  Work overview(const Request& request, const Respond& respond) {
    const shell::Principal principal = identify(request.caller);
    const auto answer = std::make_shared<Json>(
        Json{{"gateways", as_known_to(request, cluster_->gateway_urls())},
             {"user", principal.name.empty() ? Json() : Json(principal.name)},
             {"instruments", Json::array()}});
    const auto asking = std::make_shared<std::vector<Work>>();
    for (const auto& service : services_) {
      if (!principal.may(Right::kWatch, service->instrument().name)) continue;
      answer->at("instruments").push_back(nullptr);
      const auto fill_in = [answer, respond, index = asking->size()](Json overview) {
        Json& all = answer->at("instruments");
        all[index] = std::move(overview);
        if (std::none_of(all.begin(), all.end(), std::mem_fn(&Json::is_null))) {
          respond(json_response(*answer));
        }
      };
      asking->push_back(service->overview(scope_of(principal), fill_in));
    }
    if (asking->empty()) respond(json_response(*answer));
    return asking;
  }

  Work command(InstrumentService& service, const Request& request, Respond respond) {
    return service.requests().command(request, identify(request.caller), std::move(respond));
  }

  Work curve(InstrumentService& service, const Request& request, Respond respond) {
    return service.requests().curve(request, write_cansas_, std::move(respond));
  }

  Work reduction(InstrumentService& service, const Request& request, Respond respond) {
    return service.requests().reduction(request, identify(request.caller), std::move(respond));
  }

  Work publication(InstrumentService& service, const Request& request, Respond respond) {
    return service.requests().publication(request, identify(request.caller), std::move(respond));
  }

  Work metrics(const Request& request, Respond respond) {
    if (scope_of(identify(request.caller)).is_limited()) throw only_for_staff();
    const MayWatch may_watch = watching_of(request);
    const auto is_watched = [&](const auto& one) { return may_watch(one->instrument().name); };
    if (std::ranges::none_of(services_, is_watched))
      throw Refusal(Status::kForbidden, "metrics need the right to watch");
    return health_.metrics(may_watch, [respond = std::move(respond)](const Bytes& text) {
      respond({.content_type = "text/plain; version=0.0.4; charset=utf-8", .body = {text}});
    });
  }

  Env& env_;
  WriteCanSas write_cansas_;
  cluster::ClusterFile file_;
  std::shared_ptr<const cluster::Cluster> cluster_;
  shell::Access& access_;
  std::string name_;
  bool exposed_;
  Health health_;
  Page page_;
  /// The instruments' threads use it.
  mutable std::optional<SignOn> sign_on_;
  std::vector<std::unique_ptr<InstrumentService>> services_;
  std::unique_ptr<Server> server_;
  Pending following_;
};

}  // namespace

std::unique_ptr<Role> make_gateway(shell::RealEnv& env, const cluster::Cluster& cluster,
                                   uint32_t index, WriteCanSas write_cansas) {
  return std::make_unique<Gateway>(env, cluster, index, std::move(write_cansas));
}

}  // namespace halvard::gateway
