#include "storage/log/boots.hpp"

#include "runtime/message.hpp"

namespace halvard::log {
namespace {

constexpr const char* kBootsNote = "boots";
constexpr size_t kBootsNoted = 64;

}  // namespace

std::vector<uint64_t> saved_boots(const std::map<std::string, Bytes>& notes) {
  const auto note = notes.find(kBootsNote);
  if (note == notes.end()) return {};
  return decode<std::vector<uint64_t>>(note->second).value_or(std::vector<uint64_t>());
}

void note_boot(store::Store& store, uint64_t boot) {
  std::vector<uint64_t> boots = saved_boots(store.notes());
  if (boots.size() >= kBootsNoted) boots.erase(boots.begin());
  boots.push_back(boot);
  store.set_note(kBootsNote, encode(boots));
  store.sync_notes([](store::WriteStatus /*status*/) {});
}

}  // namespace halvard::log
