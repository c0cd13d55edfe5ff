#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "serve/api/fields.hpp"

namespace halvard::gateway {

/// The public keys with which a provider signs its tokens.
class SigningKeys {
 public:
  SigningKeys() = default;
  /// Takes a JSON Web Key Set, and leaves out keys that are weak or of another use or kind.
  explicit SigningKeys(const Json& set);

  bool empty() const { return keys_.empty(); }

  struct Verdict {
    /// What was signed. Without it, none of these keys is the one that the token names.
    std::optional<std::string> payload;
    /// Empty if it names no key.
    std::string key_id;
  };

  /// Throws a `Refusal` if the token is malformed, has another algorithm, or is forged.
  Verdict verify(std::string_view token) const;

 private:
  struct Key;
  std::vector<std::shared_ptr<const Key>> keys_;
};

}  // namespace halvard::gateway
