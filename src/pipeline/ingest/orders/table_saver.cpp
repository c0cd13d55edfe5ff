#include "pipeline/ingest/orders/table_saver.hpp"

#include <ranges>
#include <utility>

namespace halvard::ingest {
namespace {

std::map<uint64_t, PixelTable> tables_at_hand(const Command& command, const Revision& present) {
  std::map<uint64_t, PixelTable> saved;
  for (const Parts* parts : {&present.parts, &present.filed}) {
    // A table that only the file still names may have been lost and written off.
    if (parts == &present.filed && !command.from_file) continue;
    for (const Part& part : *parts | std::views::values) {
      if (part.table) saved[part.table->hash] = *part.table;
    }
  }
  return saved;
}

}  // namespace

size_t TableSaver::unsaved_bytes(const PixelTable& table,
                                 const std::map<uint64_t, PixelTable>& saved) const {
  if (saved.contains(table.hash)) return 0;
  const auto begun = begun_.find(table.hash);
  return table.values.size() - (begun == begun_.end() ? 0 : begun->second.bytes);
}

size_t TableSaver::unsaved_bytes(const Command& command, const Revision& present) const {
  const auto saved = tables_at_hand(command, present);
  size_t bytes = 0;
  for (const Part& part : command.parts | std::views::values) {
    if (part.table) bytes += unsaved_bytes(*part.table, saved);
  }
  return bytes;
}

void TableSaver::save_some(const Command& command, const Revision& present) {
  const auto saved = tables_at_hand(command, present);
  size_t written = 0;
  for (const auto& [name, part] : command.parts) {
    if (!part.table || written >= kSectionBytes) continue;
    const PixelTable& whole = *part.table;
    const size_t size = std::min(unsaved_bytes(whole, saved), kSectionBytes);
    if (size == 0) continue;
    auto& [table, bytes] = begun_[whole.hash];
    const Offset at =
        save_({name, whole.hash, bytes, whole.values.size()}, whole.values.slice(bytes, size));
    if (bytes == 0) {
      table = {whole.hash, at};
    } else {
      table.more.push_back(at);
    }
    bytes += size;
    written += size;
  }
}

Command TableSaver::finish(Command command, const Revision& present) {
  while (unsaved_bytes(command, present) > 0) save_some(command, present);
  auto saved = tables_at_hand(command, present);
  for (Part& part : command.parts | std::views::values) {
    if (!part.table) continue;
    if (auto begun = begun_.extract(part.table->hash))
      saved.try_emplace(begun.key(), std::move(begun.mapped().table));
    part.table = saved.at(part.table->hash);
  }
  return command;
}

}  // namespace halvard::ingest
