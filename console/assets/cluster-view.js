// The health of the cluster's nodes and partitions.

import { sendRequest } from "./api.js";
import {
  createBadge,
  createDefinitionList,
  createElement,
  createPolledView,
  createTable,
} from "./components.js";
import { formatCount } from "./format.js";

/**
 * @typedef {object} ClusterNode
 * @property {number} id
 * @property {string} role
 * @property {"healthy" | "unreachable" | "lost"} state
 * @property {string} address
 * @property {string} failure_domain
 * @property {boolean} draining
 * @property {boolean} disk_full
 * @property {number} replica_count
 * @property {string | null} stop_blocker
 *
 * @typedef {object} Partition
 * @property {number} id
 * @property {number[]} replicas
 * @property {number | null} ready_replica_count
 * @property {number | null} segment_count
 * @property {number | null} degraded_segment_count
 *
 * @typedef {object} ClusterStatus
 * @property {boolean} healthy
 * @property {string[]} problems
 * @property {number} moving_count
 * @property {ClusterNode[]} nodes
 * @property {Partition[]} partitions
 */

const ROLE_TITLES = { controller: "Controller", log: "Log", query: "Query", storage: "Storage" };
const STATE_SEVERITIES = /** @type {const} */ ({
  healthy: "good",
  unreachable: "warning",
  lost: "danger",
});

const NODE_COLUMNS = [
  { title: "Node" },
  { title: "Role" },
  { title: "State" },
  { title: "Address", className: "optional" },
  { title: "Failure domain", className: "optional" },
  { title: "Replicas", className: "number optional" },
  { title: "Safe to stop" },
];

const PARTITION_COLUMNS = [
  { title: "Partition" },
  { title: "State" },
  { title: "Log nodes" },
  { title: "Segments", className: "number" },
];

/** @param {ClusterStatus} status */
function createSummary({ healthy, problems, moving_count }) {
  const items = problems.map((problem) => createElement("li", "", problem));
  const moves = `Segments and partitions being moved: ${formatCount(moving_count)}`;
  return createElement(
    "div",
    `summary ${healthy ? "good" : "danger"}`,
    createElement("h2", "", healthy ? "The cluster is healthy" : "The cluster has problems"),
    !healthy && createElement("ul", "", ...items),
    moving_count > 0 && createElement("p", "", moves),
  );
}

/** @param {ClusterNode[]} nodes */
function createRoleCounts(nodes) {
  /** @type {[string, string][]} */
  const counts = Object.entries(ROLE_TITLES).map(([role, title]) => {
    const members = nodes.filter((node) => node.role === role);
    const healthyCount = members.filter((node) => node.state === "healthy").length;
    return [`${title} nodes healthy`, `${healthyCount} of ${members.length}`];
  });
  return createDefinitionList(counts, "figures");
}

/** @param {ClusterNode} node */
function createNodeRow(node) {
  const badges = [
    createBadge(node.state, STATE_SEVERITIES[node.state]),
    node.draining && createBadge("draining", "accent"),
    node.disk_full && createBadge("disk full", "danger"),
  ];
  return [
    String(node.id),
    node.role,
    createElement("span", "badges", ...badges),
    createElement("code", "", node.address),
    node.failure_domain,
    formatCount(node.replica_count),
    node.stop_blocker ? `No: ${node.stop_blocker}` : "Yes",
  ];
}

/** @param {Partition} partition */
function createPartitionRow(partition) {
  const { id, replicas, ready_replica_count, segment_count, degraded_segment_count } = partition;
  let badge = createBadge("healthy", "good");
  if (ready_replica_count !== replicas.length) {
    badge = createBadge(`${ready_replica_count} of ${replicas.length} ready`, "warning");
  }
  if (degraded_segment_count === null) badge = createBadge("no response", "danger");
  if (degraded_segment_count) badge = createBadge(`${degraded_segment_count} degraded`, "warning");
  const segmentCount = segment_count === null ? "unknown" : formatCount(segment_count);
  return [String(id), badge, replicas.join(", "), segmentCount];
}

/** @param {AbortSignal} signal */
export function createClusterView(signal) {
  /** @param {ClusterNode} node */
  const getRank = (node) =>
    node.state !== "healthy" ? 0 : node.draining || node.disk_full ? 1 : 2;
  return createPolledView(signal, async () => {
    /** @type {ClusterStatus} */
    const status = await sendRequest("cluster", { signal });
    const nodes = status.nodes.toSorted(
      (first, second) => getRank(first) - getRank(second) || first.role.localeCompare(second.role),
    );
    return [
      createSummary(status),
      createRoleCounts(nodes),
      createElement("h2", "", "Nodes"),
      createTable("Nodes", NODE_COLUMNS, nodes.map(createNodeRow)),
      createElement("h2", "", "Log partitions"),
      createTable("Log partitions", PARTITION_COLUMNS, status.partitions.map(createPartitionRow)),
    ];
  });
}
