#include "pipeline/ingest/orders/command_client.hpp"

#include <algorithm>
#include <map>
#include <utility>

#include "base/check.hpp"

namespace halvard {
namespace {

/// How long one ingest has a command to itself before the next is asked too. It doubles each time.
constexpr Duration kFirstWait = 150ms;
constexpr Duration kLongestWait = 1s;
/// The pause once every ingest has refused the connection.
constexpr Duration kRedialPause = 100ms;
constexpr Duration kGiveUp = 8s;
constexpr Duration kTimePerTableByte = std::chrono::nanoseconds(100);

/// One command under way. It has links of its own, so that closing them calls the command off at
/// any ingest that has not recorded it yet.
class Attempt {
 public:
  Attempt(Env& env, const std::vector<Address>& ingests, size_t first, Command command,
          std::function<void(size_t, CommandReply)> done)
      : env_(env),
        ingests_(ingests),
        command_(std::move(command)),
        // A batch is told from a repeat by its origin.
        needs_ticket_(!command_.ticket && !command_.wants_ticket && !command_.late),
        done_(std::move(done)),
        links_(ingests.size()),
        turn_(first) {
    const bool only_asks = command_.wants_ticket;
    command_.wants_ticket = command_.wants_ticket || needs_ticket_;
    giving_up_ = env.after(kGiveUp + carrying_time(command_), [this, only_asks] {
      const std::string cause = last_failure_.empty() ? "" : " (" + last_failure_ + ")";
      const std::string error =
          only_asks
              ? fmt::format("no ingest could write to the log in {} s{}", to_seconds(kGiveUp),
                            cause)
              : fmt::format("no ingest recorded the command in {} s{}; it may yet take effect",
                            to_seconds(kGiveUp), cause);
      finish(turn_, {.id = command_.id, .error = error, .in_doubt = true});
    });
    ask_next();
  }

 private:
  void await_answer() {
    asking_ = env_.after(wait_ + carrying_time(command_), [this] {
      wait_ = std::min(2 * wait_, kLongestWait);
      ask_next();
    });
  }

  void ask_next() {
    const size_t index = turn_++ % links_.size();
    await_answer();
    std::unique_ptr<Link>& link = links_[index];
    // A link that has been silent for a long time may be to a machine that has lost power.
    if (link && wait_ < kLongestWait) return;
    // It may also just be slow, so it stays open.
    if (link) outwaited_.emplace_back(std::move(link))->on_close = [](const std::string&) {};
    link = env_.dial(ingests_[index]);
    link->on_message = [this, index, from = link.get()](const Message& message) {
      const auto old = std::ranges::find(outwaited_, from, &std::unique_ptr<Link>::get);
      if (old != outwaited_.end()) {
        links_[index] = std::move(*old);
        watch(index);
      }
      (void)dispatch(message, [&](CommandReply reply) { answered(index, std::move(reply)); });
    };
    watch(index);
    link->send(command_);
  }

  void watch(size_t index) {
    links_[index]->on_close = [this, index](const std::string& reason) {
      last_failure_ = fmt::format("{}: {}", ingests_[index], reason);
      // As for a source: one ingest alone may not have heard of a new token yet.
      refusals_ = reason.starts_with(kRefusedPrefix) ? refusals_ + 1 : 0;
      if (refusals_ >= links_.size() && is_a_senders(command_)) {
        return finish(index,
                      {.id = command_.id, .error = fmt::format("{} {}", ingests_[index], reason)});
      }
      const bool all_tried = ++failures_ >= links_.size();
      asking_ = env_.after(all_tried ? kRedialPause : Duration{}, [this] { ask_next(); });
      links_[index].reset();
    };
  }

  void answered(size_t index, CommandReply reply) {
    if (!needs_ticket_ || !reply.error.empty()) return finish(index, std::move(reply));
    needs_ticket_ = command_.wants_ticket = false;
    command_.ticket = reply.ticket;
    // The other links' answers would be tickets too.
    outwaited_.clear();
    for (size_t other = 0; other < links_.size(); ++other) {
      if (other != index) links_[other].reset();
    }
    turn_ = index + 1;
    wait_ = kFirstWait;
    await_answer();
    links_[index]->send(command_);
  }

  void finish(size_t index, CommandReply reply) {
    std::exchange(done_, {})(index, std::move(reply));
  }

  Env& env_;
  const std::vector<Address>& ingests_;
  Command command_;
  bool needs_ticket_;
  /// It destroys the attempt.
  std::function<void(size_t, CommandReply)> done_;
  /// The newest to each ingest.
  std::vector<std::unique_ptr<Link>> links_;
  std::vector<std::unique_ptr<Link>> outwaited_;
  size_t turn_;
  size_t failures_ = 0;
  size_t refusals_ = 0;
  Duration wait_ = kFirstWait;
  std::string last_failure_;
  Pending asking_;
  Pending giving_up_;
};

class Client final : public CommandClient {
 public:
  Client(Env& env, std::vector<Address> ingests) : env_(env), ingests_(std::move(ingests)) {
    HALVARD_CHECK(!ingests_.empty());
  }

  Pending send(Command command, std::function<void(CommandReply)> done) override {
    if (command.id == 0) command.id = env_.random() | 1;
    auto [handle, guarded] = Pending::guard(std::move(done));
    const uint64_t key = ++last_key_;
    attempts_[key] = std::make_unique<Attempt>(
        env_, ingests_, preferred_, std::move(command),
        [this, key, guarded = std::move(guarded)](size_t index, CommandReply reply) {
          preferred_ = index;
          attempts_.erase(key);
          guarded(std::move(reply));
        });
    return std::move(handle);
  }

 private:
  Env& env_;
  std::vector<Address> ingests_;
  /// The ingest that answered last.
  size_t preferred_ = 0;
  uint64_t last_key_ = 0;
  std::map<uint64_t, std::unique_ptr<Attempt>> attempts_;
};

}  // namespace

Duration carrying_time(const Command& command) {
  size_t bytes = command.late ? command.late->blocks.size() : 0;
  for (const auto& [name, part] : command.parts)
    bytes += part.table ? part.table->values.size() : 0;
  return static_cast<int64_t>(bytes) * kTimePerTableByte;
}

std::unique_ptr<CommandClient> make_command_client(Env& env, std::vector<Address> ingests) {
  return std::make_unique<Client>(env, std::move(ingests));
}

}  // namespace halvard
