#include "model/instrument/coming_tables.hpp"

#include <utility>

namespace halvard {

bool ComingTables::add(const TableSection& section, const Bytes& bytes) {
  if (section.table_bytes > kMaxTableBytes) return false;
  if (section.begin == 0) {
    forming_hash_ = section.hash;
    forming_.clear();
    forming_.reserve(section.table_bytes);
  }
  if (section.hash != forming_hash_ || section.begin != forming_.size()) return false;
  forming_.insert(forming_.end(), bytes.span().begin(), bytes.span().end());
  if (forming_.size() < section.table_bytes) return false;
  PixelTable table = make_table(Bytes(std::exchange(forming_, {})));
  if (table.hash != section.hash) return false;
  whole_bytes_ += table.values.size();
  whole_.push_back(std::move(table));
  for (; whole_bytes_ > kMaxTableBytes; whole_.pop_front())
    whole_bytes_ -= whole_.front().values.size();
  return true;
}

TableValues ComingTables::values() const {
  TableValues values;
  for (const PixelTable& table : whole_) values[table.hash] = table.values;
  return values;
}

}  // namespace halvard
