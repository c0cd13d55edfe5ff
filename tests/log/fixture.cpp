#include "log/fixture.hpp"

#include <algorithm>

namespace halvard::log {

void TestWriter::append(const std::string& text, size_t body_bytes, bool wakes) {
  Entry entry{.reach = Pulse{10 * (next.value + 1)},
              .wakes = wakes,
              .head = Bytes::copy_of(text),
              .state = Bytes::copy_of(text),
              .body = Bytes(std::vector<uint8_t>(body_bytes))};
  if (body_bytes > 0) entry.block_ends = {static_cast<uint32_t>(body_bytes)};
  next = writer->append(std::move(entry)) + 1;
}

std::vector<std::string> TestReader::heads() const {
  std::vector<std::string> heads;
  heads.reserve(deliveries.size());
  for (const Delivery& delivery : deliveries) heads.emplace_back(delivery.head.text());
  return heads;
}

TestWriter& LogTest::start_writer(const Address& address, const std::string& stream) {
  world.add(address, [roster = logs.roster(), stream](Env& env) {
    auto process = std::make_shared<TestWriter>();
    TestWriter* self = process.get();
    const auto on_open = [self](Offset next, std::optional<Entry> last) {
      self->opened_at = self->next = self->committed = next;
      self->last = std::move(last);
    };
    self->client = make_client(env, roster);
    self->writer =
        self->client->write(stream, {.on_open = on_open,
                                     .on_committed = [self](Offset end) { self->committed = end; },
                                     .on_fenced = [self] { self->fenced = true; }});
    return process;
  });
  return *world.find<TestWriter>(address);
}

TestWriter& LogTest::open_writer(const Address& address, const std::string& stream) {
  TestWriter& writer = start_writer(address, stream);
  if (!world.run_until([&] { return writer.opened_at.has_value(); }, 10s)) {
    throw std::runtime_error(writer.writer->trouble());
  }
  return writer;
}

TestReader& LogTest::start_reader(const Address& address, ReadOptions options) {
  world.add(address, [roster = logs.roster(), options = std::move(options)](Env& env) {
    auto process = std::make_shared<TestReader>();
    process->client = make_client(env, roster);
    process->reader = process->client->read(options, [self = process.get()](Delivery delivery) {
      self->deliveries.push_back(std::move(delivery));
    });
    return process;
  });
  return *world.find<TestReader>(address);
}

Duration LogTest::write(TestWriter& writer, size_t count, size_t body_bytes) {
  Duration longest{};
  for (; count > 0; --count) {
    writer.append(std::to_string(writer.next.value), body_bytes);
    longest = std::max(longest, time_until([&] { return writer.committed == writer.next; }));
  }
  return longest;
}

Duration LogTest::time_until(const std::function<bool()>& done, Duration limit) {
  const Instant start = world.now();
  EXPECT_TRUE(world.run_until(done, limit));
  return world.now() - start;
}

std::vector<std::string> LogTest::names(uint64_t begin, uint64_t end) {
  std::vector<std::string> names;
  for (; begin < end; ++begin) names.push_back(std::to_string(begin));
  return names;
}

size_t LogTest::entries_on(size_t node) {
  const sim::Disk::Contents& contents = logs.disk(node).contents;
  size_t count = 0;
  for (const auto& [segment, entries] : contents.entries) count += entries.size();
  return count - contents.damaged.size();
}

Chain LogTest::saved_chain() {
  View newest;
  for (size_t node = 0; node < logs.size(); ++node) {
    newest.merge(saved_views(logs.disk(node).contents.notes)[kStream]);
  }
  return newest.chain;
}

}  // namespace halvard::log
