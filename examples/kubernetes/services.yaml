# Gives each pod the DNS name that is its identity. Nodes must reach each other before they are ready.
apiVersion: v1
kind: Service
metadata:
  name: pagefork-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: pagefork}
  ports:
    - {name: nodes, port: 7710}
---
# The REST API, SQLite and PostgreSQL. A load balancer in front of it must forward TCP.
apiVersion: v1
kind: Service
metadata:
  name: pagefork
spec:
  selector: {app.kubernetes.io/name: pagefork, app.kubernetes.io/component: query}
  ports:
    - {name: clients, port: 7700}
