// The log nodes' copy of the answers to commands without tickets.

#include <gmock/gmock.h>

#include "ingest/rig.hpp"
#include "pipeline/ingest/stream/stream.hpp"

namespace halvard::sim {
namespace {

/// It fails the first few puts and gets.
class FlakyBlobs : public blobs::Client {
 public:
  explicit FlakyBlobs(Env& env) : env_(env) {}

  Pending put(const std::string& /*name*/, blobs::Blob blob,
              std::function<void(bool)> done) override {
    const bool saved = !fails(failing_puts);
    if (saved) held = std::move(blob);
    return env_.after(1ms, [saved, done] { done(saved); });
  }
  Pending get(const std::string& /*name*/, uint64_t /*at_most*/,
              std::function<void(std::optional<blobs::Blob>)> done) override {
    return env_.after(1ms,
                      [found = fails(failing_gets) ? std::nullopt : held, done] { done(found); });
  }
  Pending newest(const std::string& /*name*/, std::function<void(uint64_t)> /*done*/) override {
    return {};
  }

  int failing_puts = 0;
  int failing_gets = 0;
  std::optional<blobs::Blob> held;

 private:
  static bool fails(int& left) { return std::exchange(left, std::max(left - 1, 0)) > 0; }

  Env& env_;
};

/// As if the log had trimmed every entry, and no archive answered.
class LogWithoutAPast : public log::Client {
 public:
  LogWithoutAPast(Env& env, const log::Roster& roster) : log_(log::make_client(env, roster)) {}

  std::unique_ptr<log::Writer> write(const std::string& stream, log::WriterEvents events) override {
    return log_->write(stream, std::move(events));
  }
  std::unique_ptr<log::Reader> read(log::ReadOptions /*options*/,
                                    std::function<void(log::Delivery)> /*on_entry*/) override {
    return nullptr;
  }
  std::shared_ptr<void> survey(const std::string& stream,
                               std::function<void(Offset)> on_bound) override {
    return log_->survey(stream, std::move(on_bound));
  }

 private:
  std::unique_ptr<log::Client> log_;
};

class CopiedAnswers : public testing::Test {
 protected:
  /// Gives it to a new writer of the timing stream, which then lives on for a while.
  std::optional<CommandReply> give(const Command& command) {
    ingest::Stream stream(env, log, blobs, instrument, kTimingSource, timing, dates, {});
    std::optional<CommandReply> answer;
    const Pending giving = stream.submit(
        {.command = command}, [&answer](std::optional<CommandReply> reply) { answer = reply; });
    world.run_for(10s);
    return answer;
  }

  void expect_a_new_writer_to_answer() {
    const Command start{.kind = Command::Kind::kStartRun, .id = 7, .lasting = true};
    ASSERT_TRUE(give(start));
    const std::optional<CommandReply> repeated = give(start);
    EXPECT_EQ(repeated.value_or(CommandReply()).run, 1);
    EXPECT_EQ(blobs.failing_puts + blobs.failing_gets, 0);
  }

  World world{1};
  LogNodes logs{world};
  Env& env = world.add_client("ingest");
  LogWithoutAPast log{env, logs.roster()};
  FlakyBlobs blobs{env};
  const Instrument instrument = ingest_instrument();
  const ingest::TimingView timing{};
  const ingest::PulseDates dates{instrument.pulse_hz, 0};
};

TEST_F(CopiedAnswers, AreSavedAgainAfterAFailure) {
  blobs.failing_puts = 2;
  expect_a_new_writer_to_answer();
}

TEST_F(CopiedAnswers, AreFetchedAgainAfterAFailure) {
  blobs.failing_gets = 2;
  expect_a_new_writer_to_answer();
}

}  // namespace
}  // namespace halvard::sim
