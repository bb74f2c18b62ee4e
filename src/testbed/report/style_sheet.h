#pragma once

#include <string_view>

namespace cutover {

inline constexpr std::string_view kStyleSheet = R"css(
:root { color-scheme: light dark; --page: #f5f6f8; --card: #fff; --text: #1b2230; --muted: #5b6575;
  --rule: #e1e5eb; --good: #14733c; --bad: #c0262d; --warn: #b45f06; --copy: #a9c8ee;
  --blue: #2b6cc4; --dark: #12305e; --orange: #f0962e; --steps: #edf2fa; }
@media (prefers-color-scheme: dark) {
  :root { --page: #12161d; --card: #1b212b; --text: #e5e9f0; --muted: #9aa5b5; --rule: #303947;
    --good: #56c98a; --bad: #ff7b7f; --warn: #f2b155; --copy: #35568a; --blue: #6ba4f0;
    --dark: #dbe9ff; --steps: #202a39; } }
* { box-sizing: border-box; }
body { margin: 0 auto; padding: 28px 20px 48px; max-width: 1160px; background: var(--page);
  color: var(--text); font: 15px/1.45 system-ui, sans-serif; font-variant-numeric: tabular-nums; }
h1 { margin: 0; font-size: 28px; overflow-wrap: anywhere; }
h2 { margin: 0; font-size: 17px; }
p { margin: 2px 0 10px; color: var(--muted); }
.outcome { margin: 8px 0 0; font-size: 19px; font-weight: 600; }
.good { color: var(--good); } .bad { color: var(--bad); } .warn { color: var(--warn); }
section { margin-top: 16px; padding: 16px 20px; background: var(--card); overflow-x: auto;
  border: 1px solid var(--rule); border-radius: 8px; }
.columns { display: grid; column-gap: 16px;
  grid-template-columns: repeat(auto-fit, minmax(min(var(--column, 440px), 100%), 1fr)); }
.tiles { --column: 220px; }
.tiles p { margin: 0; font-size: 14px; }
.tiles strong { font-size: 28px; font-weight: 600; }
table { width: 100%; margin-top: 6px; border-collapse: collapse; font-size: 14px; }
th, td { padding: 5px 16px 5px 0; text-align: left; vertical-align: top; }
th { color: var(--muted); font-weight: 500; }
tr + tr { border-top: 1px solid var(--rule); }
td:first-child, .number { white-space: nowrap; }
.number { padding: 5px 0 5px 16px; text-align: right; }
ul { margin: 6px 0 0; padding-left: 20px; overflow-wrap: anywhere; }
.key { margin-right: 16px; font-size: 14px; white-space: nowrap; }
.key::before { content: ""; display: inline-block; width: 14px; height: 9px; margin-right: 6px;
  background: var(--fill); }
.copy { --fill: var(--copy); } .aborted, .max { --fill: var(--orange); }
.switchover, .p50 { --fill: var(--dark); } .bin, .p99 { --fill: var(--blue); }
.steps { --fill: var(--steps); } .fault { --fill: #e5484d16; }
svg { display: block; width: 100%; min-width: 420px; }
rect { fill: var(--fill); shape-rendering: crispEdges; }
.switchover { pointer-events: none; }
g:hover > .copy { --fill: var(--blue); }
polyline { fill: none; stroke: var(--fill); stroke-width: 1.5; stroke-linejoin: round; }
.grid { stroke: var(--rule); stroke-width: 1; }
.marker { stroke: var(--text); stroke-width: 1; stroke-dasharray: 4 3; }
.fault-start { stroke: var(--bad); stroke-width: 1; }
text { fill: var(--muted); font-size: 12px; dominant-baseline: central; }
.marker-label { fill: var(--text); stroke: var(--card); stroke-width: 4; paint-order: stroke; }
.fault-label { fill: var(--bad); font-weight: 600; }
.middle { text-anchor: middle; } .end { text-anchor: end; }
)css";

}  // namespace cutover
