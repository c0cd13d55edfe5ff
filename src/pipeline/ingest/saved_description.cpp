#include "pipeline/ingest/saved_description.hpp"

#include <spdlog/spdlog.h>

#include <ranges>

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
  std::unique_ptr<log::Reader> reader;

  void next() {
    reader.reset();
    const std::optional<PixelTable> missing = fill_tables(parts, known);
    if (!missing) return std::exchange(done, {})(std::move(parts));
    table = *missing;
    reader = log.read(
        {.stream = stream, .from = missing->at, .slice = {.whole = true}, .on_gone = on_gone},
        [this](const log::Delivery& entry) { take(entry); });
  }

  void take(const log::Delivery& entry) {
    if (entry.parts.size() != 1 || make_table(entry.parts.front()) != table) {
      const std::string cause =
          fmt::format("Entry {} of {} lacks a table of the description.", table.at, stream);
      reader.reset();
      return on_gone ? std::exchange(on_gone, {})(cause) : spdlog::error("{}", cause);
    }
    known[table.hash] = entry.parts.front();
    next();
  }
};

}  // namespace

Command save_tables(Command command, const Revision& present,
                    const std::function<Offset(Bytes)>& save) {
  std::map<uint64_t, Offset> saved;
  for (const Parts* parts : {&present.parts, &present.filed}) {
    // A table that only the file still names may have been lost and written off.
    if (parts == &present.filed && !command.from_file) continue;
    for (const Part& part : *parts | std::views::values) {
      if (part.table) saved[part.table->hash] = part.table->at;
    }
  }
  for (Part& part : command.parts | std::views::values) {
    if (!part.table) continue;
    Bytes values = std::exchange(part.table->values, {});
    const auto [place, is_new] = saved.try_emplace(part.table->hash);
    if (is_new) place->second = save(std::move(values));
    part.table->at = place->second;
  }
  return command;
}

std::shared_ptr<void> fetch_tables(log::Client& log, const std::string& timing_stream, Parts parts,
                                   std::function<void(Parts)> done,
                                   std::function<void(const std::string&)> on_gone) {
  const auto fetch = std::make_shared<TableFetch>(
      TableFetch{log, timing_stream, std::move(parts), {}, std::move(done), std::move(on_gone)});
  fetch->next();
  return fetch;
}

std::shared_ptr<void> fetch_revision(log::Client& log, const std::string& timing_stream,
                                     std::function<void(const Revision&)> done) {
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
                              finish(record.settings.value_or(Settings()).revision);
                            });
  });
  return handle;
}

}  // namespace halvard
