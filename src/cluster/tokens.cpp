#include "cluster/tokens.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "cluster/credentials.hpp"
#include "instrument/spelling.hpp"

namespace halvard::cluster {
namespace {

using shell::TokenTable;

constexpr Duration kEtcdLimit = 15s;

/// Returns the table and its revision, trying until `give_up`.
std::pair<TokenTable, int64_t> read_table(shell::RealEnv& env, Instant give_up) {
  std::optional<MetaValue> stored;
  while (!stored) {
    if (env.now() > give_up) throw Error("etcd does not answer; `halvard status` says why");
    const Pending reading = env.meta().get(
        shell::kTokensKey, [&](std::optional<MetaValue> found) { stored = std::move(found); });
    env.run_until([&] { return !reading.waiting(); });
  }
  const auto table = stored->revision == 0 ? TokenTable() : decode<TokenTable>(stored->value);
  if (!table || table->format != TokenTable().format) {
    throw Error("this program cannot read the cluster's list of tokens");
  }
  return {*table, stored->revision};
}

/// `edit` may be called again on a table that already has its change.
void edit_table(shell::RealEnv& env, const std::function<void(TokenTable&)>& edit) {
  const Instant give_up = env.now() + kEtcdLimit;
  for (bool swapped = false; !swapped;) {
    auto [table, revision] = read_table(env, give_up);
    edit(table);
    const Pending swapping = env.meta().swap(
        shell::kTokensKey, revision, encode(table),
        [&](const SwapResult& result) { swapped = result.outcome == SwapResult::kSwapped; });
    env.run_until([&] { return !swapping.waiting(); });
  }
  // By then every ingest and gateway that reaches etcd has read it, and has looked at its links.
  env.run_for(shell::kTokenRefresh * 3 / 2);
}

}  // namespace

std::vector<shell::Principal> list_tokens(shell::RealEnv& env) {
  std::vector<shell::Principal> holders;
  for (const auto& [digest, holder] : read_table(env, env.now() + kEtcdLimit).first.by_digest) {
    holders.push_back(holder);
  }
  std::ranges::sort(holders, {}, &shell::Principal::name);
  return holders;
}

std::string create_token(shell::RealEnv& env, const shell::Principal& holder) {
  if (const auto cause = check_name(holder.name)) throw Error("{}", *cause);
  std::string token = shell::make_token();
  edit_table(env, [&, digest = shell::token_digest(token)](TokenTable& table) {
    table.by_digest.erase(digest);
    const auto same_name = [&](const auto& entry) { return entry.second.name == holder.name; };
    if (holder.name == kOperator || std::ranges::any_of(table.by_digest, same_name)) {
      throw Error("there is already a token named '{}'", holder.name);
    }
    if (table.by_digest.size() >= kMaxTokens)
      throw Error("a cluster has at most {} tokens", kMaxTokens);
    table.by_digest[digest] = holder;
  });
  return token;
}

void revoke_token(shell::RealEnv& env, const std::string& name) {
  size_t erased = 0;
  edit_table(env, [&](TokenTable& table) {
    erased += std::erase_if(table.by_digest,
                            [&](const auto& entry) { return entry.second.name == name; });
    if (erased == 0) throw Error("there is no token named '{}'; see `halvard token list`", name);
  });
}

}  // namespace halvard::cluster
