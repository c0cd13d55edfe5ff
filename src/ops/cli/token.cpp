#include <fmt/format.h>

#include <array>

#include "base/error.hpp"
#include "cluster/access/client_file.hpp"
#include "cluster/access/token_suspension.hpp"
#include "cluster/access/tokens.hpp"
#include "ops/cli/cluster_option.hpp"
#include "ops/cli/command.hpp"
#include "ops/supervisor/ask_each.hpp"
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
  std::filesystem::path output;
};

cluster::Cluster as_member(cluster::Cluster cluster) {
  if (cluster.credentials.member()) return cluster;
  throw Error("a token cannot manage tokens; use the client.toml of a data directory");
}

void create(const cluster::Cluster& cluster, const TokenArguments& options) {
  shell::Principal holder{options.name};
  for (size_t right = 0; right < kRights.size(); ++right) {
    for (const std::string& instrument : options.instruments.at(right)) {
      if (instrument != "*") cluster.facility.instrument(instrument);
      holder.grants.push_back({static_cast<Right>(right), instrument});
    }
  }
  if (holder.grants.empty())
    throw Error("give the token a right: --watch, --steer, --send or --administer");
  if (std::filesystem::exists(options.output)) throw Error("{} exists", options.output.string());
  shell::RealEnv env("token", cluster.network());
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
