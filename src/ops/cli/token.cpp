#include <fmt/chrono.h>

#include <array>

#include "base/error.hpp"
#include "base/parse_number.hpp"
#include "base/wall_clock.hpp"
#include "cluster/access/client_file.hpp"
#include "cluster/access/token_suspension.hpp"
#include "cluster/access/tokens.hpp"
#include "formats/proposals.hpp"
#include "ops/cli/cluster_option.hpp"
#include "ops/cli/command.hpp"
#include "ops/supervisor/ask_each.hpp"
#include "ops/supervisor/host_turns.hpp"
#include "ops/supervisor/spreading.hpp"

namespace halvard::cli {
namespace {

struct RightName {
  const char* word;
  const char* help;
};

/// In the order of `Right`.
constexpr std::array<RightName, 4> kRights{
    {{"watch", "May see this instrument's frames, runs and histograms"},
     {"steer", "May also start and stop its runs, and change its histograms and masks"},
     {"send", "May send its events, pulses and readings"},
     {"administer", "May do all that, and override its silent sources"}}};

struct TokenArguments {
  std::string name;
  std::array<std::vector<std::string>, kRights.size()> instruments;
  std::vector<std::string> proposals;
  std::vector<std::string> describes;
  std::optional<std::string> expires;
  std::filesystem::path output;
};

cluster::Cluster as_member(cluster::Cluster cluster) {
  if (cluster.credentials.member()) return cluster;
  throw Error("a token cannot manage tokens; use the client.toml of a data directory");
}

int64_t expiry_after(std::string_view text) {
  static const std::map<char, double> kSeconds{{'s', 1}, {'m', 60}, {'h', 3600}, {'d', 86400}};
  constexpr double kLongestS = 36500 * 86400.0;
  const auto unit = kSeconds.find(text.empty() ? ' ' : text.back());
  const double seconds =
      unit == kSeconds.end()
          ? 0
          : parse_number<double>(text.substr(0, text.size() - 1)).value_or(0) * unit->second;
  if (!(seconds > 0 && seconds <= kLongestS))
    throw Error("--expires takes a time such as 90s, 30m, 12h or 7d, of at most 36500d");
  return system_ns() + static_cast<int64_t>(seconds * 1e9);
}

void check_limits(const cluster::Cluster& cluster, const shell::Principal& holder) {
  for (const std::string& instrument : holder.describes) {
    if (instrument != "*") cluster.facility.instrument(instrument);
    if (instrument != "*" && !holder.may(Right::kSteer, instrument))
      throw Error("to describe {}, the token must also steer it", instrument);
  }
  if (holder.proposals.empty()) return;
  if (const auto cause = check_proposals(holder.proposals)) throw Error("{}", *cause);
  for (const shell::Grant& grant : holder.grants) {
    if (grant.right != Right::kWatch && grant.right != Right::kSteer)
      throw Error("a token with proposals can only watch, steer and describe");
  }
}

void require_level_for_limits(shell::RealEnv& env, const cluster::Cluster& cluster) {
  const auto programs = cluster::ask_programs(env, cluster.facility.host_names());
  if (programs.empty()) throw Error("no host's `halvard up` says its format level");
  const auto has_it = [](const auto& one) { return one.second.level.level >= kLevel4; };
  if (std::ranges::any_of(programs, has_it)) return;
  throw Error("proposals and expiry need format level {}; run `halvard level --raise`", kLevel4);
}

void create(const cluster::Cluster& cluster, const TokenArguments& options) {
  shell::Principal holder{.name = options.name,
                          .proposals = options.proposals,
                          .describes = options.describes,
                          .expires_ns = options.expires ? expiry_after(*options.expires) : 0};
  for (size_t right = 0; right < kRights.size(); ++right) {
    for (const std::string& instrument : options.instruments.at(right)) {
      if (instrument != "*") cluster.facility.instrument(instrument);
      holder.grants.push_back({static_cast<Right>(right), instrument});
    }
  }
  if (holder.grants.empty())
    throw Error("give the token a right: --watch, --steer, --send or --administer");
  check_limits(cluster, holder);
  // Without proposals, steering includes it.
  if (holder.proposals.empty()) holder.describes.clear();
  if (std::filesystem::exists(options.output)) throw Error("{} exists", options.output.string());
  shell::RealEnv env("token", cluster.network());
  if (holder.has_limits()) require_level_for_limits(env, cluster);
  const std::string token = cluster::create_token(env, holder);
  if (options.output.empty()) return fmt::print("{}\n", token);
  try {
    cluster::write_client_file(
        {.file = options.output,
         .facility = cluster.facility,
         .credentials = {.authority = cluster.credentials.authority, .token = token},
         .ports = cluster.ports},
        cluster::parse_client_file(cluster.file));
  } catch (const Error&) {
    cluster::revoke_token(env, holder.name);
    throw;
  }
  fmt::print("wrote {}\n", options.output.string());
}

void list_tokens(const cluster::Cluster& cluster, const TokenArguments& /*options*/) {
  shell::RealEnv env("token", cluster.network());
  for (const shell::Principal& holder : cluster::list_tokens(env)) {
    fmt::print("{}", holder.name);
    for (const shell::Grant& grant : holder.grants) {
      fmt::print(" {}:{}", kRights.at(static_cast<size_t>(grant.right)).word, grant.instrument);
    }
    for (const std::string& instrument : holder.describes) fmt::print(" describe:{}", instrument);
    for (const std::string& proposal : holder.proposals) fmt::print(" proposal:{}", proposal);
    if (holder.expires_ns != 0) {
      fmt::print(" {}:{:%FT%TZ}", holder.has_expired() ? "expired" : "expires",
                 fmt::gmtime(static_cast<std::time_t>(holder.expires_ns / 1'000'000'000)));
    }
    fmt::print("\n");
  }
}

void revoke(const cluster::Cluster& cluster, const TokenArguments& options) {
  shell::RealEnv env("token", cluster.network());
  cluster::revoke_token(env, options.name);
  fmt::print("revoked {}\n", options.name);
}

void confirm_tokens(const cluster::Cluster& cluster, const TokenArguments& /*options*/) {
  shell::RealEnv env("token", cluster.network());
  const std::vector<std::string> hosts = cluster.facility.host_names();
  const auto confirmed = cluster::ask_each<cluster::TokensConfirmed>(
      env, hosts, cluster::ConfirmTokens{}, cluster::kHostPatience);
  if (confirmed.empty()) throw Error("no `halvard up` takes the order; see `halvard status`");
  fmt::print("confirmed on {} of {} hosts{}\n", confirmed.size(), hosts.size(),
             confirmed.size() < hosts.size() ? ", from which the others learn of it" : "");
}

Action define_token(CLI::App& command) {
  auto options = std::make_shared<TokenArguments>();
  auto actions = std::make_shared<std::map<CLI::App*, std::function<void()>>>();
  const auto add = [&](const char* name, const char* help, auto act) {
    CLI::App* verb = command.add_subcommand(name, help);
    (*actions)[verb] = [=, load = cluster_option(*verb)] { act(as_member(load()), *options); };
    return verb;
  };
  CLI::App* creating = add("create", "Make a token. '*' stands for every instrument", create);
  creating->add_option("name", options->name, "Whose it is; commands are recorded under it")
      ->required();
  for (size_t right = 0; right < kRights.size(); ++right) {
    creating
        ->add_option(fmt::format("--{}", kRights.at(right).word), options->instruments.at(right),
                     kRights.at(right).help)
        ->type_name("INSTRUMENT")
        ->delimiter(',')
        ->allow_extra_args(false);
  }
  creating->add_option("--proposal", options->proposals, "Limit it to this proposal's runs")
      ->type_name("NAME")
      ->delimiter(',')
      ->allow_extra_args(false);
  creating
      ->add_option("--describe", options->describes,
                   "May change this one's description, though it has proposals")
      ->type_name("INSTRUMENT")
      ->delimiter(',')
      ->allow_extra_args(false);
  creating->add_option("--expires", options->expires, "End it after this long, such as 12h or 7d")
      ->type_name("TIME");
  creating
      ->add_option("--output", options->output,
                   "Write a client.toml for its holder, and do not print it")
      ->type_name("FILE");
  add("confirm", "Let the listed tokens work again, after a move to new machines", confirm_tokens);
  add("list", "List the tokens and their rights", list_tokens);
  add("revoke", "Revoke a token, and close its connections", revoke)
      ->add_option("name", options->name, "The token's name")
      ->required();
  command.require_subcommand(1);
  return [&command, actions] {
    actions->at(command.get_subcommands().front())();
    return 0;
  };
}

const Subcommand kToken("token", "Create, list and revoke tokens", define_token);

}  // namespace
}  // namespace halvard::cli
