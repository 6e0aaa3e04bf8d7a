# The memory limit also covers PostgreSQL instances. The volume has only temporary files.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: query
spec:
  serviceName: pagefork-nodes
  replicas: 2
  # No node becomes ready before the others have started.
  podManagementPolicy: Parallel
  selector:
    matchLabels: &labels {app.kubernetes.io/name: pagefork, app.kubernetes.io/component: query}
  template:
    metadata:
      labels: *labels
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 90
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: *labels
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        # PostgreSQL's sandboxes need user namespaces and mounts, which the default profiles refuse.
        seccompProfile: {type: Unconfined}
        appArmorProfile: {type: Unconfined}
      containers:
        - name: pagefork
          image: pagefork
          args:
            - node
            - --role=query
            - --listen=0.0.0.0:7710
            - --advertise=$(POD_NAME).pagefork-nodes:7710
            - --join=controller-0.pagefork-nodes:7710,controller-1.pagefork-nodes:7710,controller-2.pagefork-nodes:7710
            - --failure-domain=$(MACHINE_NAME)
            - --data-dir=/var/lib/pagefork/node
            - --secret-file=/etc/pagefork/secret/join-secret
            - --health-listen=0.0.0.0:7720
            - --memory-budget=4GiB
            - --worker-threads=4
            - --http-listen=0.0.0.0:7700
            - --tls-cert=/etc/pagefork/tls/tls.crt
            - --tls-key=/etc/pagefork/tls/tls.key
            # The default depends on the machine's memory, not on the container's limit.
            - --postgres-max-instances=256
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: MACHINE_NAME
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
          ports:
            - {name: clients, containerPort: 7700}
            - {name: nodes, containerPort: 7710}
            - {name: health, containerPort: 7720}
          readinessProbe:
            httpGet: {path: /healthz, port: health}
            periodSeconds: 2
            timeoutSeconds: 5
          livenessProbe:
            httpGet: {path: /livez, port: health}
            periodSeconds: 20
            timeoutSeconds: 10
            failureThreshold: 6
          resources:
            requests: {cpu: "4", memory: 16Gi}
            limits: {memory: 16Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/pagefork}
            - {name: secret, mountPath: /etc/pagefork/secret, readOnly: true}
            - {name: tls, mountPath: /etc/pagefork/tls, readOnly: true}
      volumes:
        - name: secret
          secret: {secretName: pagefork-join-secret}
        - name: tls
          secret: {secretName: pagefork-tls}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 50Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: query
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: pagefork, app.kubernetes.io/component: query}
