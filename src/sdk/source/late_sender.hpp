#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "pipeline/ingest/orders/command_client.hpp"
#include "sdk/source/spool_format.hpp"

namespace halvard::source {

/// Sends batches that were set aside as late ones. They go as commands, so the source's own life
/// is not touched. A batch that is sent again is not saved again.
class LateSender {
 public:
  struct Options {
    std::string source;
    uint64_t spool = 0;
    /// The era that the operator names. Only batches that can be of several need one.
    std::optional<Era> era;
    /// The operator declares that they repeat no saved events.
    bool are_new = false;
  };
  /// Gets why the batch is not known to be saved, which is empty if it is.
  using Done = std::function<void(const std::string& error)>;

  LateSender(Env& env, std::vector<Address> ingests, Options options);

  /// `done` may be called at once.
  void send(const AsideRecord& record, Done done);
  bool is_idle() const { return waiting_.empty() && under_way_.empty(); }

 private:
  struct Errand {
    LateBatch batch;
    Done done;
    Pending step;
  };

  std::optional<std::string> check_era(const AsideRecord& record) const;
  void proceed();
  void give(uint64_t key);

  Env& env_;
  Options options_;
  std::unique_ptr<CommandClient> client_;
  std::deque<Errand> waiting_;
  std::map<uint64_t, Errand> under_way_;
  size_t bytes_under_way_ = 0;
  uint64_t last_key_ = 0;
  /// Once no ingest has answered, the rest are not tried.
  std::string silence_;
};

}  // namespace halvard::source
