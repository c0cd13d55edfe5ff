#include "pipeline/ingest/orders/saved_description.hpp"

#include <spdlog/spdlog.h>

#include "storage/log/tail.hpp"

namespace halvard {
namespace {

struct TableFetch {
  log::Client& log;
  std::string stream;
  Parts parts;
  TableValues known;
  std::function<void(Parts)> done;
  std::function<void(const std::string&)> on_gone;
  PixelTable table;
  std::vector<Bytes> sections;
  std::unique_ptr<log::Reader> reader;
  /// The reader's next entry.
  Offset position;

  void next() {
    reader.reset();
    const std::optional<PixelTable> missing = fill_tables(parts, known);
    if (!missing) return std::exchange(done, {})(std::move(parts));
    table = *missing;
    read_on();
  }

  /// From the next section, through whatever lies between it and the later ones.
  void read_on() {
    position = table.entry(sections.size());
    const auto gone = [this](const std::string& cause) {
      if (position < table.entry(sections.size())) return read_on();
      on_gone ? std::function{on_gone}(cause) : spdlog::error("{}", cause);
    };
    reader =
        log.read({.stream = stream, .from = position, .slice = {.whole = true}, .on_gone = gone},
                 [this](const log::Delivery& entry) { take(entry); });
  }

  void take(const log::Delivery& entry) {
    position = entry.offset + 1;
    if (entry.offset < table.entry(sections.size())) return;
    sections.push_back(Bytes::join(entry.parts));
    if (sections.size() <= table.more.size()) return;
    const Bytes values = Bytes::join(std::exchange(sections, {}));
    if (make_table(values) != table) {
      const std::string cause =
          fmt::format("Entry {} of {} lacks a table of the description.", table.at, stream);
      reader.reset();
      return on_gone ? std::exchange(on_gone, {})(cause) : spdlog::error("{}", cause);
    }
    known[table.hash] = values;
    next();
  }
};

}  // namespace

std::shared_ptr<void> fetch_tables(log::Client& log, const std::string& timing_stream, Parts parts,
                                   std::function<void(Parts)> done,
                                   std::function<void(const std::string&)> on_gone) {
  const auto fetch = std::make_shared<TableFetch>(
      TableFetch{log, timing_stream, std::move(parts), {}, std::move(done), std::move(on_gone)});
  fetch->next();
  return fetch;
}

std::shared_ptr<void> fetch_settings_record(log::Client& log, const std::string& timing_stream,
                                            std::function<void(const Record&)> done) {
  struct Fetch {
    std::optional<Ordered> ordered;
    std::optional<log::Tail> tail;
    std::shared_ptr<void> catching_up;
    std::unique_ptr<log::Reader> reader;
  };
  const auto handle = std::make_shared<Fetch>();
  Fetch& fetch = *handle;
  fetch.tail.emplace(log, timing_stream, [&fetch](const log::Delivery& entry) {
    fetch.ordered = decode<Record>(entry.head).value_or(Record()).ordered;
  });
  fetch.catching_up = fetch.tail->catch_up([&fetch, &log, timing_stream, done = std::move(done)] {
    if (!fetch.ordered) return done({});
    fetch.reader = log.read({.stream = timing_stream, .from = fetch.ordered->settings_at},
                            [&fetch, done](const log::Delivery& entry) {
                              const Record record = decode<Record>(entry.head).value_or(Record());
                              const auto finish = done;
                              fetch.reader.reset();
                              finish(record);
                            });
  });
  return handle;
}

}  // namespace halvard
