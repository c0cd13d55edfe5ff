#pragma once

#include "model/instrument/revision.hpp"
#include "pipeline/windows/context.hpp"

namespace halvard {

/// Finds the settings that windows name, one version at a time, with the values of the tables that
/// one source needs.
class SettingsFinder {
 public:
  /// `on_change` is called when `find` may have more. `on_gone` is as in `log::ReadOptions`.
  SettingsFinder(Context& context, std::function<void()> on_change,
                 std::function<void(const std::string&)> on_gone = {})
      : context_(context), on_change_(std::move(on_change)), on_gone_(std::move(on_gone)) {}

  /// Until this is called, it needs none.
  void need_tables_of(SourceIndex source) { source_ = source; }
  void remember(const Settings& settings);
  /// The table of this part is being saved in the timing stream, from that entry on.
  void expect_table(const std::string& part, Offset first);
  /// Null while it reads them. `at` is as in a `Window`.
  std::shared_ptr<const Settings> find(uint64_t version, Offset at);
  void cancel();

 private:
  Parts lacking_in(const Settings& settings) const;
  void find_tables(Settings settings, const Parts& fetched);

  Context& context_;
  std::function<void()> on_change_;
  std::function<void(const std::string&)> on_gone_;
  SourceIndex source_ = kTimingSource;
  uint64_t sought_ = 0;
  std::unique_ptr<log::Reader> reader_;
  std::shared_ptr<void> fetching_tables_;
  /// The last whose tables it has filled in. A reader that is far behind finds them forgotten, and
  /// mostly needs the same tables again.
  std::shared_ptr<const Settings> filled_;
};

}  // namespace halvard
