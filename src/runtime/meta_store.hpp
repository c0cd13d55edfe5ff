#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "runtime/pending.hpp"

namespace halvard {

/// A key's value. Revision 0 means that the key does not exist.
struct MetaValue {
  std::string key;
  Bytes value;
  int64_t revision = 0;
};

struct SwapResult {
  /// After `kUnknown` the write may have happened, or may still happen.
  enum Outcome { kSwapped, kConflict, kUnknown } outcome = kUnknown;
  /// The key as it is now, unless the outcome is unknown.
  MetaValue current;
};

/// etcd, as far as it is trusted: `get` and `list` may be stale.
/// Every call answers within about a second; nothing means that no member answered.
class MetaStore {
 public:
  virtual ~MetaStore() = default;

  virtual Pending get(const std::string& key,
                      std::function<void(std::optional<MetaValue>)> done) = 0;
  /// Unlike `get`, it reflects every swap that won before the call, or answers nothing.
  virtual Pending get_latest(const std::string& key,
                             std::function<void(std::optional<MetaValue>)> done) = 0;
  virtual Pending list(const std::string& prefix,
                       std::function<void(std::optional<std::vector<MetaValue>>)> done) = 0;
  /// It is to `list` as `get_latest` is to `get`.
  virtual Pending list_latest(const std::string& prefix,
                              std::function<void(std::optional<std::vector<MetaValue>>)> done) = 0;
  /// Writes `value` if the key's revision is still `revision`.
  virtual Pending swap(const std::string& key, int64_t revision, Bytes value,
                       std::function<void(SwapResult)> done) = 0;
};

}  // namespace halvard
