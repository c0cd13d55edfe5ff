#include <fmt/chrono.h>

#include "ops/cli/verbs.hpp"

namespace halvard::cli {
namespace {

std::string line_of_order(const nlohmann::json& order) {
  const auto detail = order["detail"].get<std::string>();
  const std::time_t time = order["time_ns"].get<int64_t>() / 1'000'000'000;
  return fmt::format("{:%F %T%z}  pulse {}  {:?}  {}{}{}", fmt::localtime(time), order["at"].dump(),
                     order["by"].get<std::string>(), order["command"].get<std::string>(),
                     order["run"].is_null() ? "" : " run " + order["run"].dump(),
                     detail.empty() ? "" : fmt::format(" {:?}", detail));
}

Action define_orders(CLI::App& command) {
  struct Page {
    std::optional<uint64_t> from;
    uint64_t limit = 20;
  };
  const auto page = std::make_shared<Page>();
  const auto list = [page](Call& call) {
    const nlohmann::json found = call.api->get(fmt::format(
        "/orders?limit={}{}", page->limit, page->from ? fmt::format("&from={}", *page->from) : ""));
    std::vector<std::string> lines;
    for (const nlohmann::json& order : found["orders"]) lines.push_back(line_of_order(order));
    if (found["lost"] == true) lines.emplace_back("Some orders of that time are in no archive.");
    if (!found["older"].is_null())
      lines.push_back("For older ones, add --from " + found["older"].dump());
    if (lines.empty()) lines.emplace_back("No order has been given yet.");
    call.print(found, fmt::format("{}", fmt::join(lines, "\n")));
  };
  Verbs verbs(command);
  CLI::App& verb = verbs.add_query("list", "List the orders, newest first", list);
  verb.add_option("--limit", page->limit, "At most this many (default 20)");
  verb.add_option("--from", page->from, "Where an earlier list said to go on");
  return verbs.action();
}

const Subcommand kOrders("orders", "Show who ordered what, when and at which pulse", define_orders);

}  // namespace
}  // namespace halvard::cli
