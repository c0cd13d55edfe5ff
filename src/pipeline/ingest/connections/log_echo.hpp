#pragma once

#include <functional>
#include <map>

#include "storage/log/client.hpp"
#include "storage/pieces/links.hpp"

namespace halvard::ingest {

/// Makes round trips to the log that touch no disk. They show a source how well this ingest is
/// placed to save its batches, whether or not it is doing so.
class LogEcho {
 public:
  /// It asks the first few log nodes of `stream`.
  LogEcho(Env& env, const log::Roster& roster, const std::string& stream);

  void follow(const log::Roster& roster);
  /// Calls `done` once two of them have answered, which may be never.
  void ask(std::function<void()> done);

 private:
  struct Question {
    std::function<void()> done;
    size_t answers = 0;
  };

  bool receive(const Message& message);

  std::string stream_;
  std::vector<Address> nodes_;
  std::map<uint64_t, Question> questions_;
  uint64_t last_number_ = 0;
  pieces::Links links_;
};

}  // namespace halvard::ingest
