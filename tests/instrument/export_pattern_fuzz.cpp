// A pattern is refused, or gives a path with as many folders as it has, whatever a run's fields.
// The first line of the input is the pattern, and the rest is the field `a`.

#include <algorithm>
#include <cstdint>
#include <filesystem>

#include "base/check.hpp"
#include "model/instrument/export_pattern.hpp"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace halvard;
  const std::string input(data, data + size);
  const std::string pattern = "/{run}/" + input.substr(0, input.find('\n'));
  if (check_export_pattern(pattern)) return 0;
  const std::string path =
      fill_export_pattern(pattern, {{"a", input.substr(input.find('\n') + 1)}});
  HALVARD_CHECK(std::ranges::count(path, '/') == std::ranges::count(pattern, '/'));
  for (const auto& name : std::filesystem::path(path)) HALVARD_CHECK(name.native().size() <= 200);
  return 0;
}
