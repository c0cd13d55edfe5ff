#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/env.hpp"
#include "storage/log/client.hpp"

namespace halvard::blobs {

struct Blob {
  uint64_t version = 0;
  Bytes data;
};

/// Snapshots on the log nodes. A (name, version) always has the same meaning, so anyone may write
/// it and nothing is fenced. Only the last few versions of a name are kept. All of it can be
/// recomputed from the log, so a missing or damaged blob only costs a longer replay.
class Client {
 public:
  virtual ~Client() = default;

  /// Reports, within a few seconds, whether enough log nodes hold it, by the rule for racks.
  virtual Pending put(const std::string& name, Blob blob, std::function<void(bool)> done) = 0;
  /// Finds the highest intact version up to `at_most`, on the log nodes that answer promptly.
  virtual Pending get(const std::string& name, uint64_t at_most,
                      std::function<void(std::optional<Blob>)> done) = 0;
  /// The highest version on those nodes, or 0. It is not read, and so may be damaged.
  virtual Pending newest(const std::string& name, std::function<void(uint64_t)> done) = 0;
};

/// Where a get looks when the log nodes that a name prefers do not have it, as after more were
/// added.
enum class Search {
  kEverywhere,
  /// For processes so many that each must not dial every log node.
  kNoFurther,
};

std::unique_ptr<Client> make_client(Env& env, const log::Roster& roster,
                                    Search search = Search::kEverywhere);

}  // namespace halvard::blobs
