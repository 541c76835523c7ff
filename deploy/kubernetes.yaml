# Six nodes on six machines, so that batches are taken while one zone of three is away. See "Containers" in docs/operating/deploy.md.
apiVersion: v1
kind: Service
metadata:
  name: tessera
spec:
  selector: { app: tessera }
  ports: [{ name: https, port: 7400 }]
---
# Gives each pod a name. Nodes must find each other before any is ready.
apiVersion: v1
kind: Service
metadata:
  name: tessera-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: tessera }
  ports: [{ name: https, port: 7400 }]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tessera
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: tessera }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tessera
spec:
  replicas: 6
  serviceName: tessera-nodes
  # No node becomes ready alone.
  podManagementPolicy: Parallel
  # Nodes of two releases do not talk to each other, so a rolling update would stall. Delete all pods at once.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: { app: tessera }
  template:
    metadata:
      labels: { app: tessera }
    spec:
      # A pod counts as a machine when copies are placed, so two must not share one.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: tessera }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: tessera }
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: tessera
          image: tessera # as you have pushed it
          env:
            - name: POD
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
            # Since 1.35, Kubernetes copies this label from a pod's node. Without it there are no zones.
            - name: TESSERA_ZONE
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" }
            - { name: TESSERA_ADVERTISE, value: "$(POD).tessera-nodes:7400" }
            - name: TESSERA_SEEDS
              value: tessera-0.tessera-nodes:7400,tessera-1.tessera-nodes:7400,tessera-2.tessera-nodes:7400
            - { name: TESSERA_SECRET_FILE, value: /etc/tessera/secret }
            - { name: TESSERA_TLS_CERT, value: /etc/tessera/tls.crt }
            - { name: TESSERA_TLS_KEY, value: /etc/tessera/tls.key }
            # For commands that are run in a pod.
            - { name: TESSERA_URL, value: "https://localhost:7400" }
            - { name: TESSERA_CA_FILE, value: /etc/tessera/ca.crt }
            - { name: TESSERA_LOG_JSON, value: "true" }
            # Without a limit on the CPU, it would count all the machine's cores.
            - name: TESSERA_WORKERS
              valueFrom:
                resourceFieldRef: { resource: requests.cpu }
          ports: [{ name: https, containerPort: 7400 }]
          readinessProbe:
            httpGet: { path: /readyz, port: https, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 5
          # The port opens before the node has read its disk, so a start may take long.
          startupProbe:
            httpGet: { path: /healthz, port: https, scheme: HTTPS }
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: { path: /healthz, port: https, scheme: HTTPS }
            timeoutSeconds: 10
            failureThreshold: 6
          resources:
            requests: { cpu: "4", memory: 16Gi }
            limits: { memory: 16Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/tessera }
            - { name: secret, mountPath: /etc/tessera, readOnly: true }
            - { name: tmp, mountPath: /tmp }
      volumes:
        - name: secret
          secret: { secretName: tessera }
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
