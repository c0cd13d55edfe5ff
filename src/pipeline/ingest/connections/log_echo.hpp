#pragma once

#include <functional>
#include <map>

#include "model/racks/rack_rule.hpp"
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
  /// Calls `done` once enough of them to save a batch have answered, which may be never.
  void ask(std::function<void()> done);

 private:
  struct Question {
    std::function<void()> done;
    std::vector<racks::Site> answers;
  };

  bool receive(const Address& node, const Message& message);

  std::string stream_;
  std::vector<Address> nodes_;
  std::map<Address, racks::Site> sites_;
  racks::Rule rule_;
  std::map<uint64_t, Question> questions_;
  uint64_t last_number_ = 0;
  pieces::Links links_;
};

}  // namespace halvard::ingest
