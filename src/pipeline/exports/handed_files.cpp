#include "pipeline/exports/handed_files.hpp"

#include "pipeline/catalogue/export_note.hpp"

namespace halvard::exports {
namespace {

using catalogue::Manifest;
using nlohmann::json;

json note_named(const catalogue::Record& record, const char* name) {
  const auto text = record.notes.find(name);
  json note = text == record.notes.end() ? json() : json::parse(text->second, nullptr, false);
  return note.is_object() ? note : json::object();
}

Manifest file_named_in(const json& note) {
  return {.path = note.value("path", ""),
          .bytes = note.value("bytes", uint64_t{0}),
          .checksum = std::strtoull(note.value("xxh3", "").c_str(), nullptr, 16)};
}

bool is_same_file(const Manifest& one, const Manifest& other) {
  return one.path == other.path && one.checksum == other.checksum;
}

/// A file without events counts too.
std::vector<FileToHand> written_files(const catalogue::Record& record) {
  const json note = note_named(record, catalogue::kFileNote);
  std::vector<FileToHand> files;
  if (note.contains("path")) files.push_back({file_named_in(note)});
  for (const json& one : note.value("supplements", json::array()))
    files.push_back({file_named_in(one), true});
  return files;
}

bool is_handed(const catalogue::Record& record, const Manifest& file, bool stores) {
  const json done = note_named(record, kAfterExportNote).value("done", json::array());
  return std::any_of(done.begin(), done.end(), [&](const json& one) {
    return is_same_file(file_named_in(one), file) && (!stores || one.value("stored", false));
  });
}

}  // namespace

std::optional<FileToHand> next_to_hand(const catalogue::Record& record, bool stores) {
  for (FileToHand& one : written_files(record)) {
    if (record.summary && !is_handed(record, one.file, stores)) return std::move(one);
  }
  return std::nullopt;
}

bool is_stored(const catalogue::Record& record, const Manifest& file) {
  return is_handed(record, file, true);
}

bool record_handing(const Manifest& file, bool stores, int64_t time_ns, catalogue::Record& record) {
  if (is_handed(record, file, stores)) return false;
  const std::vector<FileToHand> files = written_files(record);
  const auto is_current = [&files](const Manifest& one) {
    return std::ranges::any_of(files, [&](const auto& own) { return is_same_file(own.file, one); });
  };
  if (!is_current(file)) return false;
  json done = json::array();
  for (const json& one : note_named(record, kAfterExportNote).value("done", json::array())) {
    const Manifest earlier = file_named_in(one);
    if (is_current(earlier) && !is_same_file(earlier, file)) done.push_back(one);
  }
  done.push_back({{"path", file.path},
                  {"xxh3", fmt::format("{:016x}", file.checksum)},
                  {"stored", stores},
                  {"time_ns", time_ns}});
  record.notes[kAfterExportNote] = catalogue::text_of_note({{"done", std::move(done)}});
  return true;
}

bool record_failed_handing(const std::string& error, catalogue::Record& record) {
  json note = note_named(record, kAfterExportNote);
  if (std::exchange(note["error"], error) == error) return false;
  note.emplace("done", json::array());
  record.notes[kAfterExportNote] = catalogue::text_of_note(note);
  return true;
}

}  // namespace halvard::exports
