#include "platform/token_table.hpp"

#include <algorithm>

#include "base/wall_clock.hpp"

namespace halvard::shell {
namespace {

void apply_revocations(TokenTable& table) {
  std::erase_if(table.by_digest,
                [&](const auto& token) { return table.revoked.contains(token.first); });
  while (table.revoked.size() > kMaxTokens) {
    table.revoked.erase(std::ranges::min_element(table.revoked, {},
                                                 [](const auto& token) { return token.second; }));
  }
}

}  // namespace

bool Principal::may(Right right, std::string_view instrument) const {
  return std::ranges::any_of(grants, [&](const Grant& grant) {
    return (grant.instrument == "*" || grant.instrument == instrument) &&
           (grant.right == right || grant.right == Right::kAdminister ||
            (grant.right == Right::kSteer && right == Right::kWatch));
  });
}

bool Principal::may_describe(std::string_view instrument) const {
  const auto names_it = [&](const std::string& one) { return one == "*" || one == instrument; };
  return may(Right::kSteer, instrument) &&
         (proposals.empty() || std::ranges::any_of(describes, names_it));
}

bool Principal::has_expired() const {
  return expires_ns != 0 && system_ns() >= expires_ns;
}

void Principal::msgpack_unpack(const msgpack::object& packed) {
  std::vector<Grant> limited;
  msgpack::type::make_define_array(name, grants, limited, proposals, describes, expires_ns)
      .msgpack_unpack(packed);
  if (has_limits()) grants = std::move(limited);
}

std::optional<TokenTable> TokenTable::from(const MetaValue& stored) {
  if (stored.value.empty()) return TokenTable();
  std::optional<TokenTable> table = decode<TokenTable>(stored.value);
  if (!table || table->format != TokenTable().format) return std::nullopt;
  // The release c06fc0c went by etcd's revisions.
  if (table->version == 0) table->version = stored.revision;
  return table;
}

void TokenTable::merge(const TokenTable& other) {
  if (other.version > version) by_digest.clear();
  if (other.version >= version) by_digest.insert(other.by_digest.begin(), other.by_digest.end());
  version = std::max(version, other.version);
  for (const auto& [digest, since] : other.revoked)
    revoked[digest] = std::max(revoked[digest], since);
  apply_revocations(*this);
}

void TokenTable::revoke(const std::string& digest) {
  revoked[digest] = version;
  apply_revocations(*this);
}

}  // namespace halvard::shell
