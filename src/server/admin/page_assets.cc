#include "server/admin/page_assets.h"

namespace tidemark::server {

const std::string_view kPageHead = R"(<!DOCTYPE html><html lang="en"><meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1"><script src="/page.js" defer></script><style>
body { font: 14px/1.4 system-ui, sans-serif; margin: 24px auto; padding: 0 16px; max-width: 1200px; color: #1c2530;
       overflow-wrap: anywhere }
h1 { font-size: 22px; margin: 0 } h2 { font-size: 16px; margin: 24px 0 8px } h3 { font-size: 14px; margin: 0 0 6px }
p { margin: 4px 0 } .note { color: #5a6775 } a { color: #24578f } ul { margin: 8px 0; padding-left: 22px }
.summary { padding: 10px 14px; margin-top: 14px; border-radius: 4px; font-size: 16px }
.good { background: #d5eddb } .warning { background: #ffd666 } .bad { background: #c62f2f; color: #fff }
.spare { outline: 1px dashed #5a6775; outline-offset: -1px; color: #5a6775 }
.panels { display: grid; grid-template-columns: repeat(auto-fit, minmax(min(260px, 100%), 1fr)); gap: 20px; margin-top: 18px }
.cells { display: grid; grid-template-columns: repeat(auto-fill, minmax(33px, 1fr)); gap: 2px }
.cells > * { text-align: center; font-size: 12px; padding: 3px 0; border-radius: 2px; text-decoration: none }
.cells .good, .cells .warning { color: inherit }
.plot { display: grid; grid-template-columns: 55% 1fr 58px; gap: 2px 6px; font-size: 12px; text-align: right }
.plot span { white-space: nowrap; overflow: hidden; text-overflow: ellipsis }
.plot div { background: #4a7fb5; min-width: 1px; height: 16px }
.scroll { overflow-x: auto } table { border-collapse: collapse; width: 100% }
th, td { text-align: left; vertical-align: top; white-space: nowrap; padding: 3px 8px; border-bottom: 1px solid #dde2e8 }
td.text { white-space: pre-line; min-width: 150px } td[data-label=Statement] { width: 34% } td.text[data-label=Error] { width: 24% }
tr.ongoing td:nth-child(3) { background: #ffd666; font-weight: 600 }
form { display: flex; gap: 8px; margin-top: 24px; max-width: 480px } input { flex: 1; min-width: 0 }
input, button { font: inherit; padding: 5px 10px }
.figure { font-size: 22px; margin: 0 } .reading { min-height: 17px; font-size: 12px; margin: 0 }
progress, svg { width: 100% } svg { touch-action: pan-y } svg text { font-size: 13px; fill: #5a6775 }
path { fill: none; stroke: currentColor; stroke-width: 2; stroke-linecap: round; stroke-linejoin: round }
.grid { color: #dde2e8; stroke-width: 1 } .cursor { color: #5a6775; stroke-width: 1 }
.requests, .write, .sync { color: #2f66a0 } .read { color: #a85f00 } .failures { color: #c62f2f }
#stale { position: sticky; top: 0; z-index: 1; background: #3c4652; color: #fff; margin: 0 0 14px }
#stale:not([hidden]) ~ section { filter: grayscale(1); opacity: .55 }
.paused::before { content: "Not refreshed while text is selected"; float: right; font-size: 12px; color: #a85f00 }
@media (max-width: 700px) {
  .cards tr:first-child, .cards td:empty { display: none }
  .cards tr { display: block; padding: 6px 0; border-bottom: 1px solid #dde2e8 }
  .cards td { display: block; border: 0; padding: 0 0 0 88px; white-space: pre-line; min-width: 0; width: auto }
  .cards td::before { content: attr(data-label); float: left; margin-left: -88px; color: #5a6775; font-weight: 400 }
}
</style>)";

const std::string_view kPageScript = R"("use strict";
const kRefreshMillis = 5000;
const kTimeoutMillis = 10000;
let pointer = null;

function showReading() {
  for (const reading of document.querySelectorAll(".reading")) reading.textContent = "";
  for (const cursor of document.querySelectorAll(".cursor")) cursor.removeAttribute("d");
  const chart = pointer && document.elementFromPoint(pointer.x, pointer.y)?.closest("svg");
  if (!chart?.dataset.readings) return;
  const x = new DOMPoint(pointer.x, pointer.y).matrixTransform(chart.getScreenCTM().inverse()).x;
  const readings = chart.dataset.readings.split("|").map((reading) => reading.split("="));
  const nearest = readings.reduce((left, right) => (Math.abs(right[0] - x) < Math.abs(left[0] - x) ? right : left));
  chart.querySelector(".cursor").setAttribute("d", `M${nearest[0]} 8V108`);
  chart.parentNode.querySelector(".reading").textContent = nearest[1];
}

function replaceSections(page) {
  const selection = getSelection();
  for (const section of page.querySelectorAll("section")) {
    const current = document.getElementById(section.id);
    if (!current) continue;
    if (!selection.isCollapsed && selection.containsNode(current, true)) {
      current.classList.add("paused");
      continue;
    }
    const offsets = [...current.querySelectorAll(".scroll")].map((table) => table.scrollLeft);
    current.replaceWith(section);
    section.querySelectorAll(".scroll").forEach((table, index) => (table.scrollLeft = offsets[index] ?? 0));
  }
  showReading();
}

async function refreshPage() {
  const stale = document.getElementById("stale");
  try {
    // fetch refuses a URL with credentials, which location.href may have.
    const response = await fetch(location.origin + location.pathname + location.search,
                                 {signal: AbortSignal.timeout(kTimeoutMillis)});
    if (!response.ok) throw new Error(`status ${response.status}`);
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    stale.replaceWith(page.getElementById("stale"));
    replaceSections(page);
  } catch {
    stale.hidden = false;
  }
  setTimeout(refreshPage, kRefreshMillis);
}

for (const type of ["pointermove", "pointerdown"]) {
  addEventListener(type, (event) => {
    pointer = {x: event.clientX, y: event.clientY};
    showReading();
  });
}
setTimeout(refreshPage, kRefreshMillis);
)";

}  // namespace tidemark::server
