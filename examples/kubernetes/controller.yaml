# The number of controllers must equal that of the addresses in every --join.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: controller
spec:
  serviceName: pagefork-nodes
  replicas: 3
  # No node becomes ready before the others have started.
  podManagementPolicy: Parallel
  # Delete a pod only after `pagefork cluster status --wait --safe-to-stop`.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: &labels {app.kubernetes.io/name: pagefork, app.kubernetes.io/component: controller}
  template:
    metadata:
      labels: *labels
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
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
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: pagefork
          image: pagefork
          args:
            - node
            - --role=controller
            - --listen=0.0.0.0:7710
            - --advertise=$(POD_NAME).pagefork-nodes:7710
            - --join=controller-0.pagefork-nodes:7710,controller-1.pagefork-nodes:7710,controller-2.pagefork-nodes:7710
            - --failure-domain=$(MACHINE_NAME)
            - --data-dir=/var/lib/pagefork/node
            - --secret-file=/etc/pagefork/secret/join-secret
            - --health-listen=0.0.0.0:7720
            - --memory-budget=256MiB
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: MACHINE_NAME
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
          ports:
            - {name: nodes, containerPort: 7710}
            - {name: health, containerPort: 7720}
          readinessProbe:
            httpGet: {path: /healthz, port: health}
            periodSeconds: 10
            timeoutSeconds: 5
          livenessProbe:
            httpGet: {path: /livez, port: health}
            periodSeconds: 20
            timeoutSeconds: 10
            failureThreshold: 6
          resources:
            requests: {cpu: "1", memory: 1Gi}
            limits: {memory: 1Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/pagefork}
            - {name: secret, mountPath: /etc/pagefork/secret, readOnly: true}
      volumes:
        - name: secret
          secret: {secretName: pagefork-join-secret}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 5Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: controller
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: pagefork, app.kubernetes.io/component: controller}
