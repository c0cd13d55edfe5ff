#include <regex>

#include "base/error.hpp"
#include "base/parse_number.hpp"
#include "model/instrument/mask_flags.hpp"
#include "model/instrument/spelling.hpp"
#include "ops/cli/pending_changes.hpp"
#include "ops/cli/shared_options.hpp"

namespace halvard::cli {
namespace {

using nlohmann::json;

struct MaskOptions {
  std::vector<std::string> pixels;
  uint32_t veto_mask = 0;
};

json ids_of_bank(const json& banks, const std::string& name) {
  std::vector<std::string_view> names;
  for (const json& bank : banks) {
    if (bank["name"] == name) return bank["ids"];
    names.push_back(bank["name"].get_ref<const std::string&>());
  }
  throw Error("{:?} is neither a pixel id, nor a range such as 100-199, nor a bank; {}", name,
              suggest(name, names));
}

/// `$(cat FILE)` leaves a byte order mark and carriage returns in its words, and in quotes it keeps
/// the line ends.
std::vector<std::string> lines_in(const std::vector<std::string>& words) {
  const std::regex line_end("\uFEFF|[\r\n]");
  std::vector<std::string> lines;
  for (const std::string& word : words) {
    for (std::sregex_token_iterator line(word.begin(), word.end(), line_end, -1), end; line != end;
         ++line)
      lines.push_back(CLI::detail::trim_copy(line->str()));
  }
  return lines;
}

/// Commas separate ids, so a word that could also be one id or range, as `10,894`, is refused.
std::vector<std::string> split_at_commas(const std::vector<std::string>& words) {
  const std::regex thousands(
      fmt::format(R"(^({0}(-({0}|\d+))?|\d+-{0}),?$|(^|[-,])[1-9]\d{{0,2}},0\d\d($|[-,]))",
                  R"([1-9]\d{0,2}(,\d{3})+)"));
  std::vector<std::string> parts;
  for (const std::string& word : lines_in(words)) {
    if (std::regex_search(word, thousands)) {
      throw Error(
          "'{}' seems to have a thousands separator, but commas separate pixel ids; leave the "
          "comma out, or put a space after it",
          word);
    }
    for (const std::string& part : CLI::detail::split(word, ',')) {
      if (!part.empty()) parts.push_back(part);
    }
  }
  if (parts.empty() && !words.empty()) throw Error("give some pixels, or use `halvard mask clear`");
  if (const auto cause = check_not_flags(parts)) throw Error("{}", *cause);
  return parts;
}

void set_mask(Call& call, const json& ranges) {
  const json reply = call.order({{"command", "set_mask"}, {"mask", ranges}});
  call.print(reply, fmt::format("the new mask holds from {}", pulse_of(reply)));
}

void show_masks(Call& call) {
  const json state = call.api->state(call.stale);
  std::string pixels;
  for (const json& range : state["mask"]) {
    pixels += " " + range[0].dump() + (range[0] == range[1] ? "" : "-" + range[1].dump());
  }
  const PendingChanges pending = pending_changes(state, "mask");
  call.print(
      {{"mask", state["mask"]}, {"veto_mask", state["veto_mask"]}, {"pending", pending.list}},
      fmt::format("masked pixels:{}\nveto mask: {:#x}{}", pixels.empty() ? " none" : pixels,
                  state["veto_mask"].get<uint32_t>(), pending.lines));
}

Action define_mask(CLI::App& command) {
  const auto options = std::make_shared<MaskOptions>();
  Verbs verbs(command);
  verbs.add_confirmed_query("show", "Print the masks in force", show_masks);
  const auto set = [options](Call& call) { set_mask(call, parse_ranges(call, options->pixels)); };
  verbs.add_order("set", "Mask exactly these pixels", set)
      .add_option("PIXELS", options->pixels, "Pixel ids, ranges such as 100-199, and banks' names")
      ->required();
  verbs.add_order("clear", "Mask no pixel", set);
  const auto veto = [options](Call& call) {
    const json reply =
        call.order({{"command", "set_veto_mask"}, {"veto_mask", options->veto_mask}});
    call.print(reply, fmt::format("the new veto mask holds from {}", pulse_of(reply)));
  };
  verbs.add_order("veto", "Veto the pulses that have any of these veto bits", veto)
      .add_option("BITS", options->veto_mask, "Such as 0x3")
      ->type_name("BITS")
      ->required();
  return verbs.action();
}

const Subcommand kMask("mask", "Show and change the pixel and veto masks", define_mask);

}  // namespace

json parse_ranges(Call& call, const std::vector<std::string>& texts) {
  json ranges = json::array();
  json banks;
  for (const std::string& text : split_at_commas(texts)) {
    const size_t dash = text.find('-');
    const auto first = parse_number<uint32_t>(text.substr(0, dash));
    const auto last = parse_number<uint32_t>(text.substr(dash + 1));
    if (first && last) {
      ranges.push_back({*first, *last});
      continue;
    }
    if (banks.is_null()) banks = call.api->get("")["banks"];
    for (const json& range : ids_of_bank(banks, text)) ranges.push_back(range);
  }
  return ranges;
}

}  // namespace halvard::cli
