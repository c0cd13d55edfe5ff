#include "cluster/access/tokens.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "cluster/access/credentials.hpp"
#include "model/instrument/spelling.hpp"
#include "platform/ask_etcd.hpp"

namespace halvard::cluster {
namespace {

using shell::kMaxTokens;
using shell::TokenTable;

constexpr Duration kEtcdLimit = 15s;

MetaValue read_key(shell::RealEnv& env, Instant give_up) {
  while (env.now() < give_up) {
    if (std::optional<MetaValue> stored = shell::get_key(env, shell::kTokensKey)) return *stored;
  }
  throw Error("etcd does not answer; `halvard status` says why");
}

TokenTable table_in(const MetaValue& stored) {
  const std::optional<TokenTable> table = TokenTable::from(stored);
  if (!table) throw Error("this program cannot read the cluster's list of tokens");
  return *table;
}

/// Edits the list until `edit` finds nothing left to change. An etcd that had lost changes gets
/// them back meanwhile, and the edit is then made again.
void edit_table(shell::RealEnv& env, const std::function<void(TokenTable&)>& edit) {
  // This keeps a copy on this host too, whether an ingest or a gateway is running or not.
  env.access();
  for (const Instant give_up = env.now() + kEtcdLimit;;) {
    const MetaValue stored = read_key(env, give_up);
    const TokenTable before = table_in(stored);
    TokenTable table = before;
    ++table.version;
    edit(table);
    if (table.by_digest == before.by_digest) return;
    shell::swap_key(env, stored, encode(table));
    // By then every ingest and gateway that reaches etcd has read it, and has looked at its links.
    env.run_for(shell::kTokenRefresh * 3 / 2);
  }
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
    // Expired ones give up their names and their room.
    for (const auto& [other, its] : std::map(table.by_digest)) {
      if (its.has_expired() && (its.name == holder.name || table.by_digest.size() >= kMaxTokens))
        table.revoke(other);
    }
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
  bool existed = false;
  edit_table(env, [&](TokenTable& table) {
    for (const auto& [digest, holder] : std::map(table.by_digest)) {
      if (holder.name != name) continue;
      table.revoke(digest);
      existed = true;
    }
    if (!existed) throw Error("there is no token named '{}'; see `halvard token list`", name);
  });
}

}  // namespace halvard::cluster
