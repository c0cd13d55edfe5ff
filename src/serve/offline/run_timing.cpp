#include "serve/offline/run_timing.hpp"

#include <algorithm>

#include "model/instrument/revision.hpp"
#include "serve/offline/entries.hpp"

namespace halvard::offline {
namespace {

class TimingLoader {
 public:
  TimingLoader(History& history, Run& run)
      : history_(history), run_(run), stream_(history.instrument().stream_of(kTimingSource)) {}

  bool load() {
    if (!find_windows()) return false;
    for (const Window& window : run_.windows) load_settings(window);
    std::erase_if(run_.windows, [this](const Window& window) {
      return !run_.settings.contains(window.settings_version);
    });
    Pulse next = run_.begin();
    for (const Window& window : run_.windows)
      note_lost({std::exchange(next, window.end), window.begin});
    note_lost({next, run_.end()});
    if (run_.windows.empty() && next != run_.end()) borrow_description();
    return true;
  }

 private:
  bool is_written_off(Offset offset) const {
    return run_.readable(stream_, {offset, offset + 1}).empty();
  }

  void note_lost(PulseRange pulses) {
    if (!pulses.empty()) add_range(run_.summary.lost[kTimingSource], pulses);
  }

  bool was_never_counted(Pulse pulse) const {
    const auto lost = run_.summary.lost.find(kTimingSource);
    return lost != run_.summary.lost.end() && contains(lost->second, pulse);
  }

  bool find_windows() {
    const RunId id = run_.summary.plan.id;
    const store::OffsetRange range = from_pulse(history_, stream_, run_.begin());
    Pulse next = run_.begin();
    Offset expected = range.begin;
    bool skipped = false;
    const auto take = [&](Record& record, const log::Entry& entry) {
      skipped = std::exchange(expected, entry.end()) != entry.offset || skipped;
      for (Window& window : record.windows) {
        if (skipped && window.begin >= run_.end()) return true;
        if (was_never_counted(window.begin)) {
          skipped = true;
          continue;
        }
        const bool inside = window.end > run_.begin() && window.begin < run_.end();
        const bool follows = skipped ? window.begin >= next : window.begin == next;
        if (inside != (window.run == id) || (inside && (!follows || window.end > run_.end()))) {
          throw Error("the timing stream and the totals disagree on whether pulse {} is in run {}",
                      window.begin, id);
        }
        skipped = false;
        if (inside) next = run_.windows.emplace_back(std::move(window)).end;
      }
      return next == run_.end();
    };
    return next == run_.end() ||
           find_entry_in<Record>(history_, stream_, run_.readable(stream_, range), take) ||
           skipped || is_written_off(expected);
  }

  /// Nothing if they, or a table of theirs, are written off.
  std::optional<Settings> read_settings(const Window& window) {
    const Offset at = window.settings_at;
    if (is_written_off(at)) return std::nullopt;
    auto record = head_of<Record>(history_.read(stream_, at, at + 1).front(), stream_);
    if (!record.settings || record.settings->version != window.settings_version) {
      throw Error("entry {} of {} lacks version {} of the settings", at, stream_,
                  window.settings_version);
    }
    Parts& parts = record.settings->revision.parts;
    while (const std::optional<PixelTable> table = fill_tables(parts, tables_)) {
      std::vector<Bytes> sections;
      for (size_t section = 0; section <= table->more.size(); ++section) {
        const Offset entry = table->entry(section);
        if (is_written_off(entry)) return std::nullopt;
        sections.push_back(
            Bytes::copy_of(history_.read(stream_, entry, entry + 1).front().body.span()));
      }
      const Bytes values = Bytes::join(sections);
      if (make_table(values) != *table) {
        throw Error("entry {} of {} lacks a table of the description", table->at, stream_);
      }
      tables_[table->hash] = values;
    }
    return std::move(record.settings);
  }

  void load_settings(const Window& window) {
    if (run_.settings.contains(window.settings_version)) return;
    if (auto settings = read_settings(window))
      run_.settings[window.settings_version] = std::move(*settings);
  }

  /// A run that has no window left takes its description from a later one that has the same. Its
  /// masks are not known.
  void borrow_description() {
    const uint64_t wanted = run_.summary.exposure.first_revision;
    if (wanted == 0) return;
    const auto take = [&](Record& record, const log::Entry& /*entry*/) {
      for (const Window& window : record.windows) {
        if (window.revision > wanted) return true;
        std::optional<Settings> settings =
            window.revision == wanted ? read_settings(window) : std::nullopt;
        if (!settings) continue;
        settings->mask.clear();
        run_.settings[window.settings_version] = std::move(*settings);
        return true;
      }
      return false;
    };
    find_entry_in<Record>(history_, stream_,
                          run_.readable(stream_, from_pulse(history_, stream_, run_.end())), take);
  }

  History& history_;
  Run& run_;
  std::string stream_;
  TableValues tables_;
};

}  // namespace

bool load_timing(History& history, Run& run) {
  return TimingLoader(history, run).load();
}

}  // namespace halvard::offline
