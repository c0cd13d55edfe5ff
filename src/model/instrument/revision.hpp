#pragma once

// An instrument's description at a pulse is its first description, with the parts of that pulse's
// `Revision` in place of the first one's.

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/levels.hpp"
#include "model/instrument/instrument.hpp"

namespace halvard {

/// Of one change.
inline constexpr size_t kMaxTableBytes = size_t{64} << 20;
inline constexpr size_t kMaxPartKeyBytes = 1024;

/// Throws `Error` if a part is wrong. Tables need not have been fetched until a `BankGeometry`
/// is made.
Instrument revised(Instrument first, const Parts& parts);
/// The same, but it keeps the makeup that it has, whatever the parts say.
Instrument with_parts(Instrument first, const Parts& parts);
/// Whether the instrument has the bank, monitor or source of sensors that the part is about.
bool has_subject(const Instrument& instrument, const std::string& whole_name, const Part& part);
/// Whether the part is about a bank or monitor of another makeup. It then has no effect.
bool is_of_absent(const Instrument& instrument, const std::string& part);

/// What is wrong with the parts of a command, whose tables have their values, if anything.
[[nodiscard]] std::optional<std::string> check_parts(const Instrument& first, const Parts& parts);
/// Why the parts must wait for a higher format level than that, if they must.
[[nodiscard]] std::optional<std::string> check_level_for(const Parts& parts, Level level);

/// A file's parts count only where they differ from those that it had when it was last applied,
/// so it does not undo what commands have changed since.
void revise(Revision& revision, const Parts& parts, bool from_file);

/// Makes those of `filed` that are named in `edited` as they are in `parts`, or absent.
void refile(Parts& filed, const std::vector<std::string>& edited, const Parts& parts);

/// Whether they say the same. A table counts by its values, where both are known, and not by the
/// file that it came from.
bool same_part(const std::string& name, const Part& one, const Part& other);
/// A digest of what `unlike_first` says of one part, which may be nothing.
uint64_t part_identity(const Parts& unlike_first, const std::string& name);
/// What a file's edit gives as its `if_version`.
uint64_t filed_version(const Revision& revision);

PixelTable make_table(Bytes values);

template <class Value>
PixelTable make_table(const std::vector<Value>& values) {
  return make_table(Bytes::copy_of(
      std::span(reinterpret_cast<const uint8_t*>(values.data()), values.size() * sizeof(Value))));
}

/// The values of tables, by hash.
using TableValues = std::map<uint64_t, Bytes>;

/// Adds those that the parts have.
void collect_values(const Parts& parts, TableValues& known);
/// Gives the parts' tables their values. Returns one that is still without, if there is any.
std::optional<PixelTable> fill_tables(Parts& parts, const TableValues& known);
bool lacks_values(const Parts& parts);
Parts without_values(Parts parts);
/// The parts of a source's banks that have a table without values.
Parts lacking_for(const Instrument& instrument, SourceIndex source, const Parts& parts);

/// Which tables' values a peer has. It keeps those of the last settings that it was sent, by
/// `keep_values`, so none is sent twice in a row.
class SentTables {
 public:
  /// Whether the parts have values that the peer lacks.
  bool has_news(const Parts& parts) const;
  /// For the next settings, the peer has this table from elsewhere.
  void assume(uint64_t hash) { hashes_.insert(hash); }
  /// Leaves out the values that the peer has.
  Settings to_send(Settings settings);

 private:
  std::set<uint64_t> hashes_;
};

Settings keep_values(const Settings& before, Settings now);

}  // namespace halvard
