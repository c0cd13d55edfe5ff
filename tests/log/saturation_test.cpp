// Readers on a network that is too narrow for a while must not make it narrower.

#include "formats/log_slicing.hpp"
#include "log/fixture.hpp"

namespace halvard::log {
namespace {

constexpr int kPulseHz = 60;
constexpr size_t kReaders = 4;
constexpr size_t kStreams = 4;
constexpr uint32_t kShareBytes = 4000;
constexpr double kReaderNeeds = double{kPulseHz} * kShareBytes * kStreams;

/// Each reading process takes one of two shares of every stream.
class SaturationTest : public LogTest {
 protected:
  SaturationTest() {
    world.set_latency(500us, 1500us);
    for (size_t reader = 0; reader < kReaders; ++reader) {
      clients_.push_back(make_client(world.add_client(address_of(reader)), logs.roster()));
    }
    for (size_t stream = 0; stream < kStreams; ++stream) {
      const std::string name = fmt::format("bank-{}", stream);
      writers_.push_back(&open_writer("writer-of-" + name, name));
      for (uint32_t reader = 0; reader < kReaders; ++reader) {
        readers_.push_back(clients_[reader]->read(
            {.stream = name, .slice = {2, {Share{reader % 2}}}, .lazy = true},
            [this](const Delivery& delivery) {
              ++delivered_;
              delivered_bytes_ += weight(delivery);
            }));
      }
    }
  }

  static Address address_of(size_t reader) { return fmt::format("reader-{}", reader); }

  /// These are in multiples of what the readers need.
  void set_reader_ports(double width) {
    for (size_t reader = 0; reader < kReaders; ++reader) {
      world.set_bandwidth(address_of(reader), width * kReaderNeeds);
    }
  }
  void set_log_ports(double width) {
    for (const Address& node : logs.roster().logs) {
      world.set_bandwidth(node, width * kReaderNeeds * kReaders / 2);
    }
  }

  void play(int seconds) {
    for (int pulse = 1; pulse <= seconds * kPulseHz; ++pulse, written_ += kStreams) {
      for (TestWriter* writer : writers_) {
        writer->writer->append(
            {.wakes = pulse % 6 == 0, .body = body_, .block_ends = {kShareBytes, 2 * kShareBytes}});
      }
      world.run_for(Duration(1s) / kPulseHz);
    }
  }

  void expect_on_time_and_little_sent_twice() {
    EXPECT_LT(time_until([&] { return delivered_ == written_ * kReaders; }), 200ms);
    double sent = 0;
    for (size_t node = 0; node < logs.size(); ++node) {
      sent += logs.report(node).metrics.at("log_sent_bytes_total");
    }
    EXPECT_LT(sent / static_cast<double>(delivered_bytes_), 1.1);
  }

 private:
  const Bytes body_{std::vector<uint8_t>(size_t{2} * kShareBytes)};
  std::vector<TestWriter*> writers_;
  std::vector<std::unique_ptr<Client>> clients_;
  std::vector<std::unique_ptr<Reader>> readers_;
  size_t written_ = 0;
  size_t delivered_ = 0;
  size_t delivered_bytes_ = 0;
};

TEST_F(SaturationTest, ReadersRecoverFromNarrowPortsOfTheirOwn) {
  set_reader_ports(0.75);
  play(3);
  set_reader_ports(1.5);
  play(5);
  expect_on_time_and_little_sent_twice();
}

TEST_F(SaturationTest, ReadersRecoverFromNarrowPortsOfTheLog) {
  set_log_ports(1.1);
  world.set_bandwidth("log-0", kReaderNeeds / 2);
  play(3);
  set_log_ports(1.5);
  play(5);
  expect_on_time_and_little_sent_twice();
}

TEST_F(SaturationTest, ReadersCatchUpAfterAnOutageAsFastAsTheirPortsAllow) {
  set_reader_ports(2);
  play(1);
  for (size_t reader = 0; reader < kReaders; ++reader) world.set_paused(address_of(reader), true);
  play(2);
  world.heal();
  play(3);
  expect_on_time_and_little_sent_twice();
}

TEST(AMachineWhosePortWasFull, TakesInEachEntryOnceForItsLogNodeAndAllItsReaders) {
  constexpr size_t kEntryBytes = 100'000;
  constexpr double kNeed = 10 * kEntryBytes;
  std::map<Address, sim::Host> hosts;
  sim::Host& narrow = hosts["log-0"];
  sim::World world(1);
  for (const char* process : {"log-0", "log-1", "log-2", "writer"}) {
    world.place(process, hosts[process]);
  }
  const sim::LogNodes logs(world);
  Roster roster = logs.roster();
  roster.near = {"log-0"};
  size_t delivered = 0;
  std::vector<TestReader> readers(kReaders);
  for (size_t number = 0; TestReader & one : readers) {
    const Address address = fmt::format("reader-{}", number++);
    world.place(address, narrow);
    one.client = make_client(world.add_client(address), roster);
    one.reader = one.client->read({.stream = kStream, .slice = {.whole = true}},
                                  [&](const Delivery& /*delivery*/) { ++delivered; });
  }
  const auto client = make_client(world.add_client("writer"), logs.roster());
  bool open = false;
  const auto writer =
      client->write(kStream, {[&](Offset /*next*/, const auto& /*last*/) { open = true; },
                              [](Offset /*end*/) {}, [] { ADD_FAILURE(); }});
  ASSERT_TRUE(world.run_until([&] { return open; }, 5s));

  size_t written = 0;
  for (const auto& [width, entries] : {std::pair(1.5, 20), {0.3, 40}, {1.5, 100}}) {
    narrow.bytes_per_second = width * kNeed;
    for (int entry = 0; entry < entries; ++entry, ++written) {
      writer->append({.wakes = true, .body = Bytes(std::vector<uint8_t>(kEntryBytes))});
      world.run_for(100ms);
    }
  }
  world.run_for(150ms);
  EXPECT_EQ(delivered, written * kReaders);
  EXPECT_LT(static_cast<double>(narrow.carried_bytes) / static_cast<double>(written * kEntryBytes),
            1.25);
}

}  // namespace
}  // namespace halvard::log
