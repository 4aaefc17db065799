// lanes groups processes by cluster and service, keeping their order, and returns a diagram's rows.
// Every life of one name shares a lane. A service has one lane for all its processes if folded says so.
//
// A row has a kind (cluster, total, service, process or outside), a label, its cluster's hue, and as members the
// places in the list of the processes that are drawn on it.
export function lanes(processes, {folded = () => undefined, fleet = processes} = {}) {
  const rows = [], all = processes.map((p, index) => ({...p, index}));
  const hues = [...new Set(fleet.map(p => p.cluster))].sort();
  for (const [cluster, inCluster] of Map.groupBy(all, p => p.cluster)) {
    const row = (kind, label, members, more) => rows.push({
      kind, label, hue: hues.indexOf(cluster), members: members.map(p => p.index), names: [...new Set(members.map(p => p.name))], ...more,
    });
    row('cluster', cluster || 'this machine', []);
    for (const [service, inService] of Map.groupBy(inCluster, p => p.service)) {
      const byName = Map.groupBy(inService, p => p.name), key = `${cluster}/${service}`;
      const shut = byName.size > 1 ? folded(key) : undefined;
      if (shut !== undefined) row('service', service, shut ? inService : [], {key, shut, size: byName.size});
      if (!shut) byName.forEach((lives, name) => row('process', name, lives, {nested: shut !== undefined}));
    }
  }
  return rows;
}

// withTotals puts first a lane that sums up each cluster, since a large fleet's do not fit on a screen.
// No event is drawn on these, so they have no names.
export function withTotals(rows) {
  const totals = [...Map.groupBy(rows, row => row.hue).values()].map(([cluster, ...own]) => {
    const size = own.reduce((n, row) => n + row.names.length, 0);
    return {...cluster, kind: 'total', size, members: own.flatMap(row => row.members)};
  });
  return [{kind: 'cluster', label: 'the whole fleet', members: [], names: []}, ...totals, ...rows];
}

// lanesOf returns the rows for some events, with processes in the order that the story reaches them.
// Proxies have lanes above those, and outside servers below.
export function lanesOf(events, outline) {
  const byName = new Map(outline.processes.map(p => [p.name, p]));
  const recorded = lanes([...new Set(events.map(e => e.process))].map(name => byName.get(name) ?? {name}), {fleet: outline.processes});
  return [...outsideRows(events, 'proxy'), ...recorded, ...outsideRows(events, 'server')];
}

function outsideRows(events, role) {
  const byKey = Map.groupBy(events.map(e => e.lane).filter(lane => lane?.role === role), lane => lane.key);
  return [...byKey].map(([key, all]) => ({kind: 'outside', label: all.find(lane => lane.label)?.label ?? 'outside', address: all[0].address, members: [], names: [key]}));
}

// leadsOf names the processes that print, or that face the outside. A history is mostly about them,
// so messages to and from the others are drawn lighter.
export function leadsOf(events) {
  const leads = new Set(events.filter(e => e.alarm || e.kind === 'output' || e.outside).map(e => e.process));
  return leads.size > 1 ? leads : undefined;
}
