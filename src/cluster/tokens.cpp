#include "cluster/tokens.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "cluster/credentials.hpp"
#include "instrument/spelling.hpp"
#include "shell/ask_etcd.hpp"

namespace halvard::cluster {
namespace {

using shell::TokenTable;

constexpr Duration kEtcdLimit = 15s;

MetaValue read_key(shell::RealEnv& env, Instant give_up) {
  while (env.now() < give_up) {
    if (std::optional<MetaValue> stored = shell::get_key(env, shell::kTokensKey)) return *stored;
  }
  throw Error("etcd does not answer; `halvard status` says why");
}

TokenTable table_in(const MetaValue& stored) {
  const auto table = stored.revision == 0 ? TokenTable() : decode<TokenTable>(stored.value);
  if (!table || table->format != TokenTable().format) {
    throw Error("this program cannot read the cluster's list of tokens");
  }
  return *table;
}

/// `edit` may be called again on a table that already has its change.
void edit_table(shell::RealEnv& env, const std::function<void(TokenTable&)>& edit) {
  for (const Instant give_up = env.now() + kEtcdLimit;;) {
    const MetaValue stored = read_key(env, give_up);
    TokenTable table = table_in(stored);
    edit(table);
    if (shell::swap_key(env, stored, encode(table))) break;
  }
  // By then every ingest and gateway that reaches etcd has read it, and has looked at its links.
  env.run_for(shell::kTokenRefresh * 3 / 2);
}

}  // namespace

std::vector<shell::Principal> list_tokens(shell::RealEnv& env) {
  const TokenTable table = table_in(read_key(env, env.now() + kEtcdLimit));
  std::vector<shell::Principal> holders;
  for (const auto& [digest, holder] : table.by_digest) {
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
