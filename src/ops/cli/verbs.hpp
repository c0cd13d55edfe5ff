#pragma once

#include <nlohmann/json.hpp>

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "ops/cli/cluster_option.hpp"
#include "ops/cli/command.hpp"
#include "sdk/client/api.hpp"

namespace halvard::cli {

/// One use of a command of the form `halvard NOUN VERB INSTRUMENT`, which works through a gateway.
struct Call {
  std::string instrument;
  bool json = false;
  bool stale = false;
  std::optional<uint64_t> at;
  std::optional<client::Api> api;

  /// Gives a command of docs/reference/api.md, at the pulse that `--at` names.
  nlohmann::json order(nlohmann::json body) {
    if (at) body["at"] = *at;
    return api->command(std::move(body));
  }
  /// Prints `answer` with `--json`, and otherwise `words`.
  void print(const nlohmann::json& answer, const std::string& words) const {
    fmt::print("{}\n", json ? answer.dump() : words);
  }
};

/// Names the pulse of an order's answer, or of a pending change.
inline std::string pulse_of(const nlohmann::json& order) {
  return order.value("awaits_pulse", false) ? "the pulse of its time, which has not come yet"
                                            : "pulse " + order["at"].dump();
}

/// The verbs of one such command. Each gets the instrument's name, `--cluster` and `--json`.
class Verbs {
 public:
  using Body = std::function<void(Call&)>;

  explicit Verbs(CLI::App& noun) : noun_(noun) { noun.require_subcommand(1); }

  CLI::App& add_query(const char* name, const char* summary, Body body) {
    CLI::App& verb = *noun_.add_subcommand(name, summary);
    verb.add_option("NAME", call_->instrument, "The instrument")->required();
    verb.add_flag("--json", call_->json, "Print JSON");
    verbs_.push_back({&verb, cluster_option(verb), std::move(body)});
    return verb;
  }

  /// A query that fails if no gateway can confirm its answer, unless it is given `--stale`.
  CLI::App& add_confirmed_query(const char* name, const char* summary, Body body) {
    CLI::App& verb = add_query(name, summary, std::move(body));
    verb.add_flag("--stale", call_->stale, "Accept an old answer, as while the log is down");
    return verb;
  }

  CLI::App& add_order(const char* name, const char* summary, Body body) {
    CLI::App& verb = add_query(name, summary, std::move(body));
    verb.add_option("--at", call_->at, "Its first pulse (default: the next possible one)")
        ->type_name("PULSE");
    return verb;
  }

  Action action() const {
    return [call = call_, verbs = verbs_] {
      for (const Verb& verb : verbs) {
        if (!verb.app->parsed()) continue;
        call->api.emplace(client::access_to(verb.load(), call->instrument), call->instrument);
        verb.body(*call);
      }
      return 0;
    };
  }

 private:
  struct Verb {
    CLI::App* app;
    std::function<cluster::Cluster()> load;
    Body body;
  };

  CLI::App& noun_;
  std::shared_ptr<Call> call_ = std::make_shared<Call>();
  std::vector<Verb> verbs_;
};

}  // namespace halvard::cli
