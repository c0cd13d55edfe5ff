#pragma once

// Scripted writers and readers for the log's tests.

#include <gtest/gtest.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "log/log_nodes.hpp"
#include "storage/log/chain.hpp"

namespace halvard::log {

inline constexpr const char* kStream = "powder/bank";

struct TestWriter {
  std::unique_ptr<Client> client;
  std::unique_ptr<Writer> writer;
  std::optional<Offset> opened_at;
  std::optional<Entry> last;
  Offset next;
  Offset committed;
  bool fenced = false;

  /// Appends an entry whose head and state are `text`, and whose reach is ten times its number.
  void append(const std::string& text, size_t body_bytes = 0, bool wakes = true);
};

struct TestReader {
  std::unique_ptr<Client> client;
  std::unique_ptr<Reader> reader;
  std::vector<Delivery> deliveries;

  std::vector<std::string> heads() const;
};

/// A world with log nodes, to which a test adds processes that each hold one writer or reader.
class LogTest : public testing::Test {
 protected:
  explicit LogTest(size_t node_count = 3, std::vector<Address> archivers = {},
                   const std::function<void(Roster&)>& plan = {})
      : logs(world, node_count, std::move(archivers), plan) {}

  TestWriter& start_writer(const Address& address, const std::string& stream = kStream);
  /// Also waits for the stream to open.
  TestWriter& open_writer(const Address& address, const std::string& stream = kStream);
  TestReader& start_reader(const Address& address, ReadOptions options = {.stream = kStream});
  /// Appends entries named by their offsets, and waits for each to commit. Returns the longest
  /// wait.
  Duration write(TestWriter& writer, size_t count, size_t body_bytes = 0);
  /// Fails the test if `done` does not come true in time.
  Duration time_until(const std::function<bool()>& done, Duration limit = 10s);
  /// The names that `write` gives to the entries from `begin` up to `end`.
  static std::vector<std::string> names(uint64_t begin, uint64_t end);
  size_t entries_on(size_t node);
  /// The newest that any disk has saved.
  Chain saved_chain();

  sim::World world{1};
  sim::LogNodes logs;
};

}  // namespace halvard::log
